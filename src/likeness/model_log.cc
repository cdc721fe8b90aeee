#include "likeness/model_log.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "likeness/stored_facts.h"

namespace vproc::likeness {
namespace {

constexpr std::size_t longest_log = 8 << 20, most_facts_added = 1 << 18;
constexpr Duration idle_writers_life = 10min;

// Its name has the form of those that are removed with the receipts.
std::string folder_of_log(const Job& job) {
  return fmt::format("{}/.vp-model-{:032x}", job.receipts, job.model_log_since_ns);
}

// A later attempt makes again what the job has changed, and each machine has the rest from its server.
bool binds(const Stamp& thing) { return !thing.is_served && !thing.is_own && !thing.is_recent; }

ModelsFacts facts_in(const Question& question, const Footing& footing) {
  ModelsFacts facts;
  if (question.is_about_file() && question.file.kind != FileUse::Kind::change &&
      !footing.file.inodes.empty() && binds(footing.file.last))
    facts.files[question.file] = footing.file;
  std::ranges::copy_if(footing.programs, std::back_inserter(facts.programs), binds);
  if (!footing.programs.empty() && facts.programs.size() == footing.programs.size())
    facts.commands[question.key_of_command()] = footing.programs;
  return facts;
}

// With the lines by which a machine is compared if it does not match these: see KnownPrograms::heed_marks.
Stocktaking order_for(const std::vector<Line>& lines, std::int64_t since_ns) {
  Stocktaking order{.log_since_ns = since_ns};
  for (const Line& line : lines) {
    order.lines.push_back(line);
    if (line.item.facet == Facet::time) order.lines.push_back({{line.item.path, Facet::bytes}});
    if (line.item.facet == Facet::names) order.lines.push_back({{line.item.path, Facet::listing}});
  }
  return order;
}

}  // namespace

ModelLog::ModelLog(const Roster& roster, Timers& timers, FileSystem& files, KnownPrograms& known, Look look,
                   TakeStock take_stock)
    : roster_(roster),
      timers_(timers),
      files_(files),
      known_(known),
      look_(std::move(look)),
      take_stock_(std::move(take_stock)) {}

bool ModelLog::would_hold(const Question& question, const Footing& found) {
  return !facts_in(question, found).empty();
}

// Any machine that has been lost since the last reading may have added to it.
void ModelLog::load(const Job& job, Loaded done) {
  if (!is_kept_for(job)) return done(std::nullopt);
  writer_for(job);
  if (known_.log_read_in(job.id) >= roster_.last_loss()) return done(std::nullopt);
  if (job.model_log == ModelLogState::given_up) {
    return done(Trouble{fmt::format(
        "machine {} has gone, and which versions of its files the job has read could not be written in {}",
        job.home, job.receipts)});
  }
  loaders_[job.id].push_back(std::move(done));
  if (loaders_[job.id].size() > 1) return;
  const auto read = [this, job, view = roster_.view().number](const OrErrno<local::Reply>& files) {
    const std::optional<Trouble> trouble = take_in(job, files);
    if (!trouble) known_.note_log_read(job.id, view);
    const auto loaders = loaders_.extract(job.id);
    for (const Loaded& loader : loaders.mapped()) loader(trouble);
  };
  files_.tend(job, local::ReadLog{folder_of_log(job), longest_log}, lifetime_.guard(read));
}

std::optional<ModelLog::Trouble> ModelLog::take_in(const Job& job, const OrErrno<local::Reply>& files) {
  if (!files && is_no_answer(files.error())) return Trouble{};
  if (!files && job.model_log == ModelLogState::none && files.error() != EFBIG) return std::nullopt;
  const auto trouble = [&](int error) {
    return Trouble{
        fmt::format("machine {} has gone, and {} cannot read in {} which versions of its files the "
                    "job has read: {}",
                    job.home, roster_.machine(), job.receipts, describe_errno(error))};
  };
  if (!files) return trouble(files.error());
  for (const std::string& file : files->contents) {
    for (const ModelsFacts& facts : decode_entries(file)) {
      if (!known_.note(job.id, facts)) return trouble(EFBIG);
    }
  }
  return std::nullopt;
}

// It is looked at anew, since `found` may lack digests, and knows only what this attempt has changed.
void ModelLog::add(const Job& job, const Question& question, const Footing& found, Added done) {
  const ModelsFacts facts = is_kept_for(job) ? facts_in(question, found) : ModelsFacts{};
  if (facts.empty()) return done(true);
  const std::string bytes = encode(facts);
  const std::uint64_t digest = XXH3_64bits(bytes.data(), bytes.size());
  const std::shared_ptr<Writer> writer = writer_for(job);
  if (writer->state == ModelLogState::given_up || writer->footings.contains(digest)) return done(true);
  Question whole = question;
  whole.job_began_ns = job.model_log_since_ns;
  whole.reads_large_files |= !question.is_about_file();
  look_(job, whole, lifetime_.guard([=, this](const OrErrno<Footing>& again) {
    if (!again) return done(false);
    append(job, writer, facts_in(question, *again), [=](bool may_tell) {
      if (may_tell) writer->footings.insert(digest);
      done(may_tell);
    });
  }));
}

bool ModelLog::may_add(const Job& job, const Line& line) {
  return line.mark != no_mark && line.item.facet != Facet::disk && line.item.facet != Facet::filled &&
         (job.home == roster_.machine() || known_.as_on_model(job.id, line.item, line.mark) == line.mark);
}

void ModelLog::add(const Job& job, const std::vector<const Line*>& lines, Added done) {
  if (!is_kept_for(job)) return done(true);
  const std::shared_ptr<Writer> writer = writer_for(job);
  std::vector<Line> fresh;
  for (const Line* line : lines) {
    const auto added = writer->marks.find(line->item.key());
    if ((added == writer->marks.end() || added->second != line->mark) && may_add(job, *line))
      fresh.push_back(*line);
  }
  if (fresh.empty() || writer->state == ModelLogState::given_up) return done(true);
  const Stocktaking order = order_for(fresh, job.model_log_since_ns);
  const auto taken = [=, this, most = order.lines.size()](const OrErrno<std::vector<Line>>& again) {
    if (!again || again->size() > most) return done(false);
    ModelsFacts facts;
    for (const Line& line : *again) {
      if (!may_add(job, line)) continue;
      facts.marks.emplace_back(line.item.key(), line.mark);
      if (!line.link_text.empty()) facts.links[line.item.path] = line.link_text;
    }
    append(job, writer, facts, [=](bool may_tell) {
      for (const Line& line : fresh) {
        if (may_tell) writer->marks[line.item.key()] = line.mark;
      }
      done(may_tell);
    });
  };
  take_stock_(job, order, lifetime_.guard(taken));
}

std::shared_ptr<ModelLog::Writer> ModelLog::writer_for(const Job& job) {
  std::shared_ptr<Writer>& writer = writers_[job.id];
  if (writer == nullptr) writer = std::make_shared<Writer>();
  writer->used_at = timers_.now();
  idle_timer_.set_within(idle_writers_life);
  return writer;
}

void ModelLog::append(const Job& job, const std::shared_ptr<Writer>& writer, const ModelsFacts& facts,
                      Added done) {
  if (writer->bytes > longest_log || writer->marks.size() + writer->footings.size() > most_facts_added)
    set_state(job.id, *writer, ModelLogState::given_up);
  if (facts.empty() || writer->state == ModelLogState::given_up) return done(true);
  writer->unwritten += encode_entry(facts);
  writer->waiters.push_back(std::move(done));
  write(job, writer);
}

// The files are read in the order of their names, so that a later attempt's entries replace an earlier's.
void ModelLog::write(const Job& job, const std::shared_ptr<Writer>& writer) {
  if (writer->is_writing || writer->waiters.empty()) return;
  if (writer->file.empty()) {
    writer->file = fmt::format("{:08x}-{:08x}-{}-{:08x}", job.attempt, roster_.self().since,
                               static_cast<unsigned>(roster_.here()), ++files_begun_);
  }
  writer->is_writing = true;
  writer->bytes += writer->unwritten.size();
  const auto written = [=, this, waiters = std::exchange(writer->waiters, {})](const auto& reply) {
    const bool is_due_again = !reply && is_no_answer(reply.error());
    if (!reply) writer->file.clear();  // It may end in part of an entry.
    if (!is_due_again) set_state(job.id, *writer, reply ? ModelLogState::begun : ModelLogState::given_up);
    writer->is_writing = false;
    for (const Added& waiter : waiters) waiter(!is_due_again);
    write(job, writer);
  };
  files_.tend(job, local::AppendToLog{folder_of_log(job), writer->file, std::exchange(writer->unwritten, {})},
              lifetime_.guard(written));
}

void ModelLog::set_state(JobId job, Writer& writer, ModelLogState state) {
  if (state <= writer.state) return;
  writer.state = state;
  if (on_state) on_state(job, state);
}

void ModelLog::forget_idle_writers() {
  std::erase_if(writers_, [this](const auto& entry) {
    return entry.second->used_at + idle_writers_life <= timers_.now();
  });
  if (!writers_.empty()) idle_timer_.set(idle_writers_life);
}

}  // namespace vproc::likeness
