// Draws submissions, resumes, redos, skips, kills, edits and crashes, and compares what the jobs then do with
// a plain model, which knows nothing of attempts. sim/plants has bugs that it must catch.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "../client/services.h"
#include "client/process_requests.h"
#include "frames/redos.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

using namespace client;

constexpr int nodes = 7, frames_per_eye = 4, most_jobs = 3, steps = 30;
const std::array<std::string, 2> eyes{"left", "right"};

// A picture is the look at the time of its render. The eyes' frames have the same names and commands, and the
// script does not ask how they have ended.
constexpr std::string_view shot_script = R"(echo "begin {job} {edition}" >>/log
for eye in left right; do
  EYE=$eye need --each 1-4 --name f {retry} -o "/{job}.$eye.{{}}" vsh -c '
    while [ -e /{job}.$EYE.$0.stuck ]; do sleep 1; done; sleep 2; read look </look; echo $look >/{job}.$EYE.$0' {{}}
done
echo "end {job} {edition}" >>/log
)";

struct ModelFrame {
  int least_look = 0;
  std::optional<std::string> settled_as;  // Its picture, or "" for a skip, until it is redone.
  bool may_be_skipped = false;            // An order's outcome is unknown.
};

struct ModelJob {
  JobId id;
  std::string name;
  bool retries_frames = false;
  std::optional<std::size_t> after;
  int edition = 0;               // Of its script's file.
  int asked_edition = 0;         // When it was last submitted or resumed.
  int asked_at = 0;              // In steps.
  bool was_killed = false;       // Since then.
  bool has_run_through = false;  // Likewise.
  bool awaits_other = false;  // Its prerequisite had yet to run through when it was asked for, and still has.
  std::optional<int> final_status;  // As it has been told.
  std::map<std::pair<std::string, int>, ModelFrame> frames;
};

class Night {
 public:
  Night(std::uint64_t seed, bool trace)
      : cluster_({.nodes = nodes,
                  .seed = seed,
                  .capacity =
                      [](NodeId) {
                        return Capacity{1, 1 << 30};
                      },
                  .trace = trace},
                 with_wrong_clocks(seed)) {}

  void run() {
    ASSERT_TRUE(cluster_.await_ready());
    cluster_.run_for(10s);
    put("/look", "0\n");
    submit();
    for (step_ = 1; step_ <= steps && !testing::Test::HasFailure(); ++step_) {
      act(random().below(jobs_.size()));
      cluster_.run_for(random().any_scale(20s, 6));
      read_log();
    }
    for (std::size_t job = 0; job < jobs_.size() && !testing::Test::HasFailure(); ++job) see_through(job);
  }

 private:
  static Outside with_wrong_clocks(std::uint64_t seed) {
    Outside outside;
    outside.keeps_receipts = true;
    sim::Random random(seed);
    for (int node = 1; node <= nodes; ++node)
      outside.clock_errors[static_cast<NodeId>(node)] = random.between(0s, 1h);
    return outside;
  }
  static std::string picture_of(std::size_t job, const std::string& eye, int frame) {
    return fmt::format("/{}.{}.{}", job, eye, frame);
  }
  static void expect(bool holds, std::size_t job, std::string_view complaint) {
    if (!holds) ADD_FAILURE() << "model: job " << job << ' ' << complaint;
  }

  sim::Random& random() { return cluster_.random(); }
  void put(const std::string& path, const std::string& text) {
    cluster_.disk.remove(path);
    cluster_.disk.create(path)->write(0, text);
  }
  std::string text_of(const std::string& path) {
    const auto file = cluster_.disk.find(path);
    return file != nullptr ? file->bytes : "";
  }
  NodeId living_node() {
    for (;; cluster_.run_for(100ms)) {
      const NodeId id = cluster_.any_node();
      Node* node = cluster_.node(id);
      if (node != nullptr && node->kernel().is_ready()) return id;
    }
  }
  // No node crashes during a call, but one may have just before. It gives nothing if the call is refused.
  template <class Body, class Request>
  std::optional<Body> call(const Request& request, AnswerFrame::Kind kind = AnswerFrame::Kind::reply) {
    for (;; cluster_.run_for(1s)) {
      FrameClient client(cluster_, living_node(), root_uid);  // All files of this disk are root's.
      const CallId id = client.start(request);
      const bool is_answered = cluster_.run_until([&] { return !client.wire->frames.empty(); }, 10min);
      const auto failure = client.await<Failure>(id, AnswerFrame::Kind::failure, 0s);
      if (failure && is_retryable(failure->error)) continue;
      if (!is_answered) ADD_FAILURE() << "model: '" << Request::name << "' is not answered";
      const std::optional<Body> body = failure ? std::nullopt : client.await<Body>(id, kind);
      client.vanish();
      return body;
    }
  }
  JobRecord latest(std::size_t job) {
    const JobId attempt = call<JobId>(FindLatestAttempt{jobs_[job].id}).value();
    return call<ListJobs::Reply>(ListJobs{attempt}).value().rows.at(0).record;
  }

  void act(std::size_t job) {
    switch (random().below(10)) {
      case 0: return submit();
      case 1:
      case 2: return resume(job);
      case 3: return kill(job);
      case 4: return edit(job);
      case 5: return skip(job);
      case 6: return check_name(job);
      case 7: return see_through(job);
      default: return crash(job);
    }
  }

  std::string script_of(std::size_t job) {
    return fmt::format(shot_script, fmt::arg("job", job), fmt::arg("edition", jobs_[job].edition),
                       fmt::arg("retry", jobs_[job].retries_frames ? "--retry 99" : ""));
  }
  void edit(std::size_t job) {
    ++jobs_[job].edition;
    put(fmt::format("/{}.sh", job), script_of(job));
  }
  void note_request(std::size_t index) {
    read_log();
    ModelJob& job = jobs_[index];
    job.asked_edition = job.edition;
    job.asked_at = ++requests_;
    job.was_killed = job.has_run_through = false;
    job.awaits_other = job.after && !jobs_[*job.after].has_run_through;
    job.final_status.reset();
  }

  void submit() {
    const std::size_t index = jobs_.size();
    if (index == most_jobs) return;
    ModelJob& job = jobs_.emplace_back(
        ModelJob{.name = random().percent(70) ? "sh010" : "sh020", .retries_frames = random().percent(50)});
    if (index != 0 && random().percent(60)) job.after = random().below(index);
    for (const std::string& eye : eyes) {
      for (int frame = 1; frame <= frames_per_eye; ++frame) job.frames[{eye, frame}];
    }
    if (random().percent(60))
      put(picture_of(index, "left", random().between(1, frames_per_eye)) + ".stuck", "");
    edit(index);
    StartJob request{.launch = {.arguments = {"vsh", "--", fmt::format("/{}.sh", index)},
                                .directory = "/",
                                .script = script_of(index)},
                     .detached = true,
                     .output = "/output",
                     .label = job.name,
                     .retries = 99};
    if (job.after) request.after = {{jobs_[*job.after].id}};
    note_request(index);
    job.id = std::get<Attached>(call<JobEvent>(request, AnswerFrame::Kind::item).value()).job;
    edit(index);
  }

  void resume(std::size_t index) {
    const JobRecord last = latest(index);
    if (last.state() != JobState::finished) return;
    check_end(index, last);
    ModelJob& job = jobs_[index];
    put("/look", fmt::format("{}\n", ++look_));
    const frames::NamePattern word(random().one_of({"", "", "f", "f.2", "f.1-3", "f.1-9x3"}));
    for (auto& [key, frame] : job.frames) {
      if (word.matches(fmt::format("f.{}", key.second))) frame = {.least_look = look_};
    }
    const std::vector<Redo> redos = word.word().empty() ? std::vector<Redo>() : frames::redos_for(word);
    note_request(index);
    expect(call<JobId>(RunJobAgain{last.id, redos}).has_value(), index, "cannot be resumed");
    edit(index);
  }

  void kill(std::size_t job) {
    jobs_[job].was_killed = true;
    call<Done>(SendSignal{{++calls_, 1}, Scope::of(jobs_[job].id), SIGKILL});
  }

  // The frame that is stuck, if its need is there.
  void skip(std::size_t index) {
    const JobRecord running = latest(index);
    for (auto& [key, frame] : jobs_[index].frames) {
      const std::string picture = picture_of(index, key.first, key.second);
      const std::optional<Pid> need =
          cluster_.disk.find(picture + ".stuck") ? find_need(running.id, picture) : std::nullopt;
      if (!need) continue;
      const std::string order = fmt::format("order {}", ++calls_);
      call<Done>(OrderNeed{*need, NeedOrder::Kind::skip, order});
      cluster_.run_for(5s);
      frame.may_be_skipped = true;
      const JobRecord after = call<ListJobs::Reply>(ListJobs{running.id}).value().rows.at(0).record;
      if (after.has_notice(notice_of_skip(order).text)) frame.settled_as = "";
      cluster_.disk.remove(picture + ".stuck");
    }
  }
  std::optional<Pid> find_need(JobId job, const std::string& picture) {
    for (const NodeId id : cluster_.nodes()) {
      Node* node = cluster_.node(id);
      for (Vproc* process : node != nullptr ? node->kernel().residents() : std::vector<Vproc*>()) {
        if (process->job().id != job || Kernel::has_died(*process)) continue;
        std::optional<NeedFacts> facts = node->kernel().pproc_of(*process).queued_need();
        const Tenancy* tenancy = Kernel::tenancy_of(*process);
        if (tenancy != nullptr && tenancy->attempt) facts = tenancy->attempt->need;
        if (facts && facts->output == picture && facts->origin == process->pid()) return process->pid();
      }
    }
    return std::nullopt;
  }

  // Half of the time it is the script's node. A majority of the coordinators is left each time.
  void crash(std::size_t job) {
    cluster_.await_ready();
    NodeId victim = living_node();
    const Pid script = leader_of(latest(job).id);
    for (const NodeId id : random().percent(50) ? cluster_.nodes() : std::vector<NodeId>()) {
      if (cluster_.node(id) != nullptr && cluster_.node(id)->kernel().find(script) != nullptr) victim = id;
    }
    cluster_.crash(victim);
    cluster_.after(random().between(5s, 9s), [this, victim] { cluster_.restart(victim); });
  }

  void check_name(std::size_t index) {
    std::vector<std::size_t> namesakes;
    for (std::size_t other = 0; other < jobs_.size(); ++other) {
      if (jobs_[other].name == jobs_[index].name) namesakes.push_back(other);
    }
    const std::size_t meant =
        std::ranges::max(namesakes, {}, [this](std::size_t job) { return jobs_[job].asked_at; });
    for (const std::size_t other : namesakes) {
      if (other > meant && latest(other).state() != JobState::finished) return;  // It may keep the name.
    }
    const auto found = call<FindNamedJob::Reply>(FindNamedJob{jobs_[index].name});
    expect(!found || found->first == jobs_[meant].id, meant,
           "was asked for last, but its name means another");
  }

  // Until it has succeeded, and so has the job that it comes after.
  void see_through(std::size_t index) {
    for (const auto& [key, frame] : jobs_[index].frames)
      cluster_.disk.remove(picture_of(index, key.first, key.second) + ".stuck");
    while (!testing::Test::HasFailure()) {
      if (jobs_[index].after) see_through(*jobs_[index].after);
      const std::optional<JobRecord> last = call<JobRecord>(WaitJob{jobs_[index].id});
      if (!last) return;
      check_end(index, *last);
      if (last->exit_code() == 0) return check_name(index);
      resume(index);
    }
  }

  void check_end(std::size_t index, const JobRecord& last) {
    read_log();
    ModelJob& job = jobs_[index];
    const int status = last.exit_code();
    expect(job.final_status.value_or(status) == status, index, "has had two final statuses");
    expect(status == 0 || job.was_killed, index,
           fmt::format("gave {} and was not killed: {}", status, fmt::join(last.notices.describe(), "; ")));
    job.final_status = status;
    if (status != 0) return;
    expect(job.has_run_through, index, "gave 0 and has not run");
    for (auto& [key, frame] : job.frames) {
      const std::string name = picture_of(index, key.first, key.second), picture = text_of(name);
      if (frame.settled_as) {
        expect(picture == *frame.settled_as, index, "has rendered " + name + ", which was done or skipped");
      } else if (!frame.may_be_skipped) {
        expect(!picture.empty() && std::stoi(picture) >= frame.least_look, index,
               "gave 0, and " + name + " is missing or stale");
      }
      frame.settled_as = picture;
    }
  }

  void read_log() {
    const std::string news = text_of("/log").substr(log_read_);
    log_read_ += news.size();
    for (const auto line : absl::StrSplit(news, '\n', absl::SkipEmpty())) {
      const std::vector<std::string> words = absl::StrSplit(line, ' ');
      const std::size_t index = std::stoul(words.at(1));
      ModelJob& job = jobs_.at(index);
      expect(!job.final_status, index, "has run after its final status was told");
      expect(!job.awaits_other, index, "has begun before the job that it comes after");
      expect(std::stoi(words.at(2)) == job.asked_edition, index, "has run another script than it was given");
      if (words.front() != "end") continue;
      job.has_run_through = true;
      for (ModelJob& other : jobs_) other.awaits_other &= other.after != index;
    }
  }

  ServedCluster cluster_;
  std::deque<ModelJob> jobs_;
  int step_ = 0, requests_ = 0, look_ = 0;
  std::uint64_t calls_ = 0;
  std::size_t log_read_ = 0;
};

TEST(JobModel, JobsDoWhatTheirUsersHaveAskedThroughAllTheirAttempts) {
  sim::for_each_seed(sim::Seeds::fixed(60), [](std::uint64_t seed, bool trace) { Night(seed, trace).run(); });
}

}  // namespace
}  // namespace vproc::test
