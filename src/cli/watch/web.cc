// vp web: serves page.html on loopback, and answers its questions with the user's own rights.
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <deque>
#include <random>
#include <ranges>
#include <set>

#include "base/numbers.h"
#include "cli/command.h"
#include "cli/jobs_files.h"
#include "cli/process_tree.h"
#include "cli/requeue.h"
#include "cli/table.h"
#include "cli/watch/event_text.h"
#include "cli/watch/farm.h"
#include "cli/watch/frame_pages.h"
#include "cli/watch/http.h"
#include "cli/watch/readings.h"
#include "cli/watch/shot_grid.h"
#include "client/drain_node.h"
#include "client/signals.h"
#include "client/steer_job.h"
#include "files/start_apart.h"
#include "page.h"
#include "room/devices.h"

namespace vproc::cli {
namespace {

using Json = nlohmann::ordered_json;
constexpr std::size_t events_kept = 60;
constexpr std::size_t log_shown = 16 << 10, largest_picture = 64 << 20;
constexpr Duration log_patience = 1s, reading_life = 5s;

http::Response as_json(const Json& json) {
  return {200, json.dump(-1, ' ', false, Json::error_handler_t::replace), "application/json"};
}

http::Response response_to(const client::Failure& failure) {
  return {is_retryable(failure.error) ? 503U : 409U, failure.message};
}

template <class T, class Render>
http::Response response_to(const client::Answer<T>& answer, Render render) {
  if (answer) return as_json(render(*answer));
  return response_to(answer.error());
}

auto acknowledge(const http::Respond& respond) {
  return [respond](const auto& reply) {
    respond(response_to(reply, [](const auto&) { return Json::object(); }));
  };
}

std::string word_in(const http::Request& request, const std::string& key) {
  const auto found = request.query.find(key);
  return found == request.query.end() ? "" : found->second;
}

std::uint32_t number_in(const http::Request& request, const std::string& key) {
  return parse_number<std::uint32_t>(word_in(request, key)).value_or(0);
}

template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

// An empty limit lifts it.
room::Parsed<room::SettingsChange> parse_change(const std::string& setting, const std::string& text) {
  room::SettingsChange change;
  if (setting == "priority") {
    const std::optional<int> number = parse_number<int>(text);
    if (!number || *number < room::lowest_priority || *number > room::highest_priority)
      return tl::unexpected<std::string>("A priority is a whole number from -100 to 100");
    change.priority = static_cast<room::Priority>(*number);
  } else if (setting == "cores") {
    if (!change.cores.emplace(parse_number<std::uint32_t>(text)) && !text.empty())
      return tl::unexpected<std::string>("Give a number of cores, or nothing for no limit");
  } else if (setting == "memory") {
    const room::Parsed<std::uint64_t> bytes = room::parse_size(text);
    if (!bytes && !text.empty()) return tl::unexpected(bytes.error());
    change.memory.emplace(bytes ? std::optional(*bytes) : std::nullopt);
  } else {
    return tl::unexpected<std::string>("The setting must be priority, cores or memory");
  }
  return change;
}

struct Group {
  std::array<std::uint32_t, 5> by_state{};
  std::set<NodeId> nodes;
  std::string command;  // Its leader's, or failing that any member's.
};

Json json_of(const std::map<std::uint32_t, Group>& groups) {
  Json rows = Json::array();
  for (const auto& [pgid, group] : groups) {
    Json& row =
        rows.emplace_back(Json{{"pgid", pgid}, {"nodes", group.nodes.size()}, {"command", group.command}});
    for (std::size_t state = 0; state < group.by_state.size(); ++state)
      row[std::string(name_of(RunState(state)))] = group.by_state[state];
  }
  return rows;
}

// Reads the ends of files. One that is slow to come is given to the page's next question, if that comes soon
// and is about the same `version`.
class Tails {
 public:
  explicit Tails(std::size_t bytes) : bytes_(bytes) {}

  net::Outcome<std::string> read(const net::Outcome<OutputFile>& file, const std::string& version) {
    if (!file) return tl::unexpected(file.error());
    std::erase_if(under_way_, [](const auto& entry) {
      return entry.second.is_ready() && net::now() - entry.second.last_asked > reading_life;
    });
    const std::pair key(file->path(), version);
    Reading& reading = under_way_[key];
    reading.last_asked = net::now();
    if (!reading.text.valid()) {
      reading.text = files::start_apart([file = *file, bytes = bytes_] { return file.tail(bytes); });
      std::ignore = reading.text.wait_for(log_patience);
    }
    if (!reading.is_ready()) return net::failure("waiting for the server of " + file->path());
    return under_way_.extract(key).mapped().text.get();
  }

 private:
  struct Reading {
    std::future<net::Outcome<std::string>> text;
    Instant last_asked;
    bool is_ready() const { return text.wait_for(0s) == std::future_status::ready; }
  };

  std::size_t bytes_;
  std::map<std::pair<std::string, std::string>, Reading> under_way_;
};

std::string text_or_error(const net::Outcome<std::string>& text) { return text ? *text : text.error(); }

Json details_of(const JobRecord& job, Tails& tails) {
  Json details{{"notices", describe(job.notices)}, {"output", job.output}};
  if (job.output.empty()) return details;
  details["log"] = text_or_error(tails.read(output_of(job), std::to_string(job.id.number)));
  return details;
}

class Dashboard {
 public:
  explicit Dashboard(client::Client& client)
      : client_(client),
        frames_(client, [](client::Client& cluster,
                           JobId job) { return frames_of(cluster, job, /*with_queued=*/true); }),
        shots_(client, read_shot_in_detail) {
    std::random_device entropy;
    token_ = fmt::format("{:08x}{:08x}{:08x}{:08x}", entropy(), entropy(), entropy(), entropy());
  }

  const std::string& token() const { return token_; }

  void handle(const http::Request& request, const http::Respond& respond) {
    const std::string token = request.bearer_token.empty() ? word_in(request, "token") : request.bearer_token;
    if (token.size() != token_.size() || CRYPTO_memcmp(token.data(), token_.data(), token.size()) != 0) {
      return respond({401, "Open the address that 'vp web' printed, with its token.\n"});
    }
    const std::string route = request.method + " " + request.path;
    if (route == "GET /") return respond({200, web_page, "text/html; charset=utf-8"});
    if (route == "GET /farm") return show_farm(respond);
    if (route == "GET /groups") return show_groups(JobId{number_in(request, "job")}, respond);
    if (route == "GET /job") return show_job(JobId{number_in(request, "job")}, respond);
    if (route == "GET /frames") return show_frames(request, respond);
    if (route == "GET /log") return show_log(request, respond);
    if (route == "GET /shot") return show_shot(request, respond);
    if (route == "GET /need") return show_need(request, respond);
    if (route == "GET /picture") return show_picture(request, respond);
    if (route == "POST /need/requeue") return order(request, requeue_named, respond);
    if (route == "POST /need/skip") return order(request, skip_named, respond);
    if (route == "POST /steer") return steer(request, respond);
    if (route == "POST /requeue") return requeue(Pid{number_in(request, "pid")}, respond);
    if (route == "POST /signal") return signal(request, respond);
    if (route == "POST /drain" || route == "POST /undrain") return drain(request, respond);
    respond({404, "There is no such page.\n"});
  }

  void follow_events() {
    if (std::exchange(following_, true)) return;
    const auto keep = [this](const client::WatchEvents::Item& item) { note(item.event); };
    client_.start(client::WatchEvents{}, keep, [this](const auto&) { following_ = false; });
  }

 private:
  void note(const observe::Event& event) {
    if (event.kind == observe::Event::Kind::lost && fold_loss(event)) return;
    auto& kept = event.kind == observe::Event::Kind::moved ? moves_ : changes_;
    kept.push_front(cli::json_of(event));
    if (kept.size() > events_kept) kept.pop_back();
  }

  // A node takes hundreds of processes with it, which get one line for each job.
  bool fold_loss(const observe::Event& loss) {
    for (Json& line : changes_) {
      if (line["node"] != number_of(loss.node)) continue;
      if (line["event"] != "lost") break;
      if (line["job"] != loss.job) continue;
      line["count"] = line.value("count", 1) + 1;
      line["text"] = fmt::format("{} processes of job {} were killed by the failure of node {}",
                                 line["count"].get<int>(), loss.job, number_of(loss.node));
      return true;
    }
    return false;
  }

  void show_farm(const http::Respond& respond) {
    follow_events();
    look_at_farm(client_, [this, respond](const client::Answer<Farm>& answer) {
      respond(response_to(answer, [this](const Farm& farm) { return render(farm); }));
    });
  }

  Json render(const Farm& farm) const {
    Json nodes = Json::array(), jobs = Json::array();
    for (const NodeRow& row : farm.nodes) {
      nodes.push_back({{"node", number_of(row.node)},
                       {"state", name_of(row.state)},
                       {"machine", row.machine},
                       {"processes", row.load.processes},
                       {"load", row.load.cores()},
                       {"cores", row.capacity.cores},
                       {"memory", row.capacity.memory},
                       {"devices", room::describe_devices(row.capacity.devices.or_blank())},
                       {"closed", is_closed(row, farm.occupancy)},
                       {"why", remarks_on(row, farm.occupancy)},
                       {"cores_held", farm.held_on(row.node).cores},
                       {"memory_held", farm.held_on(row.node).memory}});
    }
    for (const Farm::Job& job : farm.jobs) {
      jobs.push_back({{"job", job.id},
                      {"name", job.name},
                      {"user", job.user},
                      {"account", job.account},
                      {"priority", job.settings.priority.value},
                      {"cores_limit", or_null(job.settings.cores.value)},
                      {"memory_limit", or_null(job.settings.memory.value)},
                      {"command", job.command},
                      {"state", job.state},
                      {"ended", job.ended},
                      {"failed", job.failed},
                      {"seconds", job.age.count()},
                      {"processes", job.share.processes},
                      {"nodes", job.share.nodes},
                      {"queued", job.activity.queued},
                      {"needs", job.total.enrolled},
                      {"begun", job.total.begun},
                      {"done", job.total.done},
                      {"failures", job.total.failed},
                      {"exact", job.has_exact_counts},
                      {"cores_held", job.activity.cores_held},
                      {"cpu_seconds", seconds_in(job.total.cpu_us)},
                      {"memory", job.activity.memory}});
    }
    return {{"nodes", nodes},
            {"jobs", jobs},
            {"cores", farm.room().cores},
            {"knows_use", farm.knows_use},
            {"arrivals", farm.total("arrivals_total")},
            {"moves", moves_},
            {"changes", changes_}};
  }

  void show_job(JobId job, const http::Respond& respond) {
    client_.start(
        client::ListJobs{job}, [this, respond](const client::Answer<client::ListJobs::Reply>& answer) {
          respond(response_to(
              answer, [this](const auto& reply) { return details_of(reply.rows.at(0).record, tails_); }));
        });
  }

  void show_frames(const http::Request& request, const http::Respond& respond) {
    const FrameView view{word_in(request, "state"), word_in(request, "find"), word_in(request, "sort"),
                         number_in(request, "from"), number_in(request, "count")};
    frames_.with(JobId{number_in(request, "job")}, [=](const client::Answer<JobsFrames>& answer) {
      respond(response_to(answer, [&](const JobsFrames& all) { return page_of_frames(all, view); }));
    });
  }

  void show_log(const http::Request& request, const http::Respond& respond) {
    const auto find = [this, respond,
                       pid = number_in(request, "pid")](const client::Answer<JobsFrames>& all) {
      if (!all) return respond(response_to(all.error()));
      const auto last = std::ranges::find(all->frames | std::views::reverse, pid, &annals::Frame::pid);
      if (last == all->frames.rend() || last->log.empty())
        return respond(as_json({{"log", "It has no log."}}));
      read_file_of(*last, last->log, tails_, [respond](const net::Outcome<std::string>& log) {
        respond(as_json({{"log", text_or_error(log)}}));
      });
    };
    frames_.with(JobId{number_in(request, "job")}, find);
  }

  // With our own rights, and only a file that the job's user can have written.
  void read_file_of(const annals::Frame& frame, const std::string& path, Tails& tails,
                    const std::function<void(const net::Outcome<std::string>&)>& then) {
    client_.start(client::FindJobsFile{path},
                  [=, &tails](const client::Answer<client::FindJobsFile::Reply>& file) {
                    if (!file) return then(net::failure(file.error().message));
                    then(tails.read(file_of(frame, path, *file),
                                    fmt::format("{} {} {}", frame.job, frame.pid, frame.ended)));
                  });
  }

  void show_shot(const http::Request& request, const http::Respond& respond) {
    shots_.with(JobId{number_in(request, "job")},
                [respond](const client::Answer<Shot>& shot) { respond(response_to(shot, grid_of)); });
  }

  // The page names a need, and never a path.
  void with_need(const http::Request& request, const http::Respond& respond,
                 const std::function<void(const ShotNeed&)>& then) {
    shots_.with(JobId{number_in(request, "job")},
                [=, key = word_in(request, "key")](const client::Answer<Shot>& shot) {
                  if (!shot) return respond(response_to(shot.error()));
                  const ShotNeed* need = find_in_grid(*shot, key);
                  if (need == nullptr) return respond({404, "The job has no such frame"});
                  then(*need);
                });
  }

  void show_need(const http::Request& request, const http::Respond& respond) {
    with_need(request, respond, [this, respond](const ShotNeed& need) {
      const Json facts = describe_for_grid(need);
      if (need.last.log.empty()) return respond(as_json(facts));
      read_file_of(need.last, need.last.log, tails_, [respond, facts](const net::Outcome<std::string>& log) {
        Json with_log = facts;
        with_log["log"] = text_or_error(log);
        respond(as_json(with_log));
      });
    });
  }

  void show_picture(const http::Request& request, const http::Respond& respond) {
    with_need(request, respond, [this, respond](const ShotNeed& need) {
      const std::string type(picture_type_of(need.last.output));
      if (type.empty()) return respond({404, "Its first -o is no picture that a browser can show"});
      read_file_of(need.last, need.last.output, pictures_,
                   [respond, type](const net::Outcome<std::string>& bytes) {
                     if (!bytes) return respond({409, bytes.error()});
                     if (bytes->size() > largest_picture)
                       return respond({409, "The picture has over 64 MiB"});
                     respond({200, *bytes, type});
                   });
    });
  }

  // The order blocks, so it has a thread. A step may have a layer's name, which would mean all its frames
  // too.
  void order(const http::Request& request, decltype(&skip_named) give, const http::Respond& respond) {
    const JobId job{number_in(request, "job")};
    const std::vector<std::string> names{word_in(request, "name")};
    const auto give_to_one = [=](const std::unique_ptr<client::Client>& cluster) -> client::Answer<void> {
      const auto meant = read_shot(*cluster, job).and_then([&](const Shot& shot) {
        return shot.select(names).map([](const auto& needs) { return needs.size(); });
      });
      if (!meant) return tl::unexpected(meant.error());
      if (*meant != 1) return client::failure(Error::refused, "that name means several needs: use vp itself");
      return give(*cluster, job, names);
    };
    const client::ClientOptions options{.heeds_vp_node = false, .passport = client_.passport()};
    await_order(
        files::start_apart([=] { return client::Client::connect(options).and_then(give_to_one); }).share(),
        respond);
  }

  void await_order(const std::shared_future<client::Answer<void>>& outcome, const http::Respond& respond) {
    if (outcome.wait_for(0s) == std::future_status::ready)
      return respond(outcome.get() ? as_json(Json::object()) : response_to(outcome.get().error()));
    const auto timer = std::make_shared<boost::asio::steady_timer>(client_.loop(), 50ms);
    timer->async_wait([this, timer, outcome, respond](const auto&) { await_order(outcome, respond); });
  }

  void show_groups(JobId job, const http::Respond& respond) {
    const auto groups = std::make_shared<std::map<std::uint32_t, Group>>();
    const auto fold = [groups](const std::vector<ProcessRow>& rows) {
      for (const ProcessRow& row : rows) {
        Group& group = (*groups)[row.pgid];
        ++group.by_state[static_cast<std::size_t>(row.state) % group.by_state.size()];
        group.nodes.insert(row.node);
        if (group.command.empty() || row.pid.number == row.pgid) group.command = row.command;
      }
    };
    const auto answer = [=](const auto& reply) {
      respond(response_to(reply, [&](const auto&) { return json_of(*groups); }));
    };
    client_.start(client::ListProcesses{Scope::of(job), true}, fold, answer, client::IfLost::fail);
  }

  void signal(const http::Request& request, const http::Respond& respond) {
    const std::uint32_t job = number_in(request, "job"), group = number_in(request, "group");
    const auto signal = parse_signal(word_in(request, "signal"));
    if (!signal || (job == 0) == (group == 0))
      return respond({400, "Name a signal, and a job or a group.\n"});
    const client::SendSignal send{{client::random_name(), 1},
                                  job != 0 ? Scope::of(JobId{job}) : Scope::of(Pgid{group}),
                                  static_cast<std::uint8_t>(*signal)};
    client::send_signal(client_, send, acknowledge(respond));
  }

  void steer(const http::Request& request, const http::Respond& respond) {
    const auto change = parse_change(word_in(request, "setting"), word_in(request, "value"));
    if (!change) return respond({400, change.error() + ".\n"});
    client::steer_job(client_, JobId{number_in(request, "job")}, *change, acknowledge(respond));
  }

  void requeue(Pid attempt, const http::Respond& respond) {
    client_.start(client::Requeue{attempt}, acknowledge(respond), client::IfLost::fail);
  }

  void drain(const http::Request& request, const http::Respond& respond) {
    const std::uint32_t node = number_in(request, "node");
    if (node == 0 || node > max_node) return respond({400, "Name a node.\n"});
    client::DrainNode order{NodeId(node), {request.path == "/drain"}};
    const auto since = parse_number<ViewNumber>(word_in(request, "since"));
    const auto turn = parse_number<std::uint64_t>(word_in(request, "turn"));
    if (since && turn) order.turn = {*since, *turn};
    client::drain_node(client_, order, [respond](const auto& reply) {
      respond(response_to(reply, [](const balance::DrainAnswer& answer) {
        return Json{{"waiting_for", answer.progress.waiting_for},
                    {"stuck", answer.progress.stuck},
                    {"since", answer.turn.since},
                    {"turn", answer.turn.number}};
      }));
    });
  }

  client::Client& client_;
  Readings<JobsFrames> frames_;
  Readings<Shot> shots_;
  Tails tails_{log_shown}, pictures_{largest_picture + 1};
  std::string token_;
  std::deque<Json> moves_, changes_;  // The latest first.
  bool following_ = false;
};

int serve(std::uint16_t port) {
  const auto client = client::Client::connect();
  if (!client) return report(client.error());
  Dashboard dashboard(**client);
  dashboard.follow_events();
  port = http::listen((*client)->loop(), "127.0.0.1", port, std::bind_front(&Dashboard::handle, &dashboard));
  fmt::print("http://127.0.0.1:{}/?token={}\n", port, dashboard.token());
  std::fflush(stdout);
  for (;;) (*client)->wait();
}

const Command web("web", "Serve a live page of the farm to a browser on this machine",
                  [](CLI::App& app) -> Action {
                    auto port = std::make_shared<std::uint16_t>(0);
                    app.add_option("--port", *port, "The port, on 127.0.0.1. The default is any free one");
                    app.footer(
                        "Prints an address with a secret token. Whoever has it can do on the page what you "
                        "can do with vp.");
                    return [port] { return serve(*port); };
                  });

}  // namespace
}  // namespace vproc::cli
