#include "jobs/receipts.h"

#include <algorithm>
#include <filesystem>

#include "base/callbacks.h"

namespace vproc {
namespace {

constexpr std::size_t most_jobs_remembered = 64;

Notice no_receipt(std::string_view reason) {
  return {.text = "a need that succeeded will run again in a later attempt, since " + std::string(reason),
          .forbids_success = false};
}

}  // namespace

Receipts::Receipts(Kernel& kernel, Ledger& ledger, FileSystem& files)
    : kernel_(kernel), ledger_(ledger), files_(files) {
  kernel.hooks().record_end = [this](const Vproc& process, Status status,
                                     const std::vector<std::string>& pledges,
                                     const std::function<void(KernelHooks::Receipts)>& done) {
    const auto receipts = std::make_shared<KernelHooks::Receipts>();
    const auto one_less = after_all(pledges.size(), [receipts, done] { done(*receipts); });
    const auto gather = [receipts, one_less](std::optional<std::string> receipt) {
      if (receipt) receipts->push_back(std::move(*receipt));
      one_less();
    };
    for (const std::string& bytes : pledges) {
      const std::optional<Pledge> pledge = decode<Pledge>(bytes);
      if (pledge) end_run(process, status, *pledge, gather);
      if (!pledge) one_less();
    }
  };
  kernel.hooks().issue_receipts = std::bind_front(&Receipts::issue, this);
  ledger.on_expired([this](const JobRecord& job) {
    if (!job.receipts || job.successor) return;
    expired_.emplace_back(job.owner_of(*job.receipts), job.receipts->path);
    if (expired_.size() == 1) remove_next();
  });
}

void Receipts::end_run(const Vproc& process, Status status, const Pledge& pledge, const DrawnUp& done) {
  if (status == Status::exited(0) || pledge.checkpoint.empty())
    return finish_run(process, status, pledge, done);
  stamp_outputs(process, pledge, [=, this](const Vproc& ended, const OrErrno<local::Reply>& reply) {
    if (reply && reply->digest == pledge.checkpoint) return done(std::nullopt);
    finish_run(ended, status, pledge, done);
  });
}

// Invariant: stamps count only if they were taken while the command's exit was unreported. After that, which
// SIGKILL can bring about, the files may be another attempt's, and half written.
void Receipts::stamp_outputs(const Vproc& process, const Pledge& pledge, const Stamped& then) {
  const auto stamped = [this, then, pid = process.pid()](const OrErrno<local::Reply>& reply) {
    if (const Vproc* ended = kernel_.awaiting_receipt(pid)) then(*ended, reply);
  };
  files_.within(pledge.folder, [&] {
    files_.tend(process.job(),
                local::Stamp{pledge.folder.path, pledge.outputs, local::Stamp::Purpose::outputs},
                lifetime_.guard(stamped));
  });
}

// It comes before the receipt, or an output that was damaged later could pass for a checkpoint.
void Receipts::finish_run(const Vproc& process, Status status, const Pledge& pledge, const DrawnUp& done) {
  const auto finished = [=, this, pid = process.pid()](const OrErrno<local::Reply>& reply) {
    const Vproc* ended = kernel_.awaiting_receipt(pid);
    if (ended == nullptr) return;
    if (status != Status::exited(0)) return done(std::nullopt);
    if (reply) return compare_inputs(*ended, pledge, done);
    kernel_.add_notice(ended->job().id, no_receipt("its receipt cannot be written: " +
                                                   local::explain_stamp_error(reply.error())));
    done(std::nullopt);
  };
  if (pledge.unfinished.empty()) return finished(local::Reply{});
  files_.tend(process.job(), local::Unlink{pledge.unfinished}, lifetime_.guard(finished));
}

// A link that is put back brings back its file's stamp, so a later attempt could not tell.
void Receipts::compare_inputs(const Vproc& process, const Pledge& pledge, const DrawnUp& done) {
  if (pledge.inputs.empty()) return draw_up(process, pledge, done);
  const auto stamped = [=, this, pid = process.pid()](const OrErrno<local::Reply>& reply) {
    const Vproc* ended = kernel_.awaiting_receipt(pid);
    if (ended == nullptr) return;
    if (reply && reply->digest == pledge.inputs_stamps) return draw_up(*ended, pledge, done);
    done(std::nullopt);
  };
  files_.within(pledge.folder, [&] {
    files_.tend(process.job(),
                local::Stamp{.path = pledge.folder.path, .files = pledge.inputs, .with_links = true},
                lifetime_.guard(stamped));
  });
}

// The stamps are taken now, though other processes of the need may last: once the command's exit has been
// reported, what is written to the outputs may be anybody's.
void Receipts::draw_up(const Vproc& process, const Pledge& pledge, const DrawnUp& done) {
  const auto give_up = [this, job = process.job().id, done](std::string_view reason) {
    kernel_.add_notice(job, no_receipt(reason));
    done(std::nullopt);
  };
  const auto is_local = [&](const std::string& output) {
    return files_.is_local((std::filesystem::path(pledge.folder.path) / output).lexically_normal().native());
  };
  if (std::ranges::any_of(pledge.outputs, is_local)) return give_up("a file of its -o is one machine's own");

  stamp_outputs(process, pledge, [=, this](const Vproc& ended, const OrErrno<local::Reply>& reply) {
    if (reply && pledge.writes_clients_file)
      return keep_output(ended, [done, receipt = pledge.stem + reply->digest] { done(receipt); });
    if (reply) return done(pledge.stem + reply->digest);
    if (reply.error() == ENOENT)
      return give_up("a file of its -o was never made: check the name that the command writes to");
    give_up("a file of its -o cannot be synced: " + local::explain_stamp_error(reply.error()));
  });
}

// Invariant: the record forbids the client to cut its file back before any receipt lets a writer be skipped.
void Receipts::keep_output(const Vproc& process, std::function<void()> kept) {
  const JobId job = process.job().id;
  if (std::ranges::count(with_lasting_output_, job) != 0) return kept();
  const auto stored = [this, job, pid = process.pid(), kept = std::move(kept)] {
    if (std::ranges::count(with_lasting_output_, job) == 0) with_lasting_output_.push_back(job);
    if (with_lasting_output_.size() > most_jobs_remembered) with_lasting_output_.pop_front();
    if (kernel_.awaiting_receipt(pid) != nullptr) kept();
  };
  ledger_.amend({.id = job, .has_lasting_output = true}, lifetime_.guard(stored));
}

void Receipts::issue(const Vproc& last, const KernelHooks::Receipts& receipts, std::function<void()> done) {
  const auto made = [this, job = last.job().id, one_less = after_all(receipts.size(), std::move(done))](
                        const OrErrno<local::Reply>& reply) {
    if (!reply)
      kernel_.add_notice(
          job, no_receipt("its receipt cannot be written: " + local::explain_stamp_error(reply.error())));
    one_less();
  };
  for (const std::string& receipt : receipts)
    files_.tend(last.job(), local::MakeReceipt{receipt}, lifetime_.guard(made));
}

// One at a time, since each acts as another user. Every coordinator does it, so no one failure leaves a
// folder.
void Receipts::remove_next() {
  const auto& [owner, folder] = expired_.front();
  files_.tend(owner, local::Remove{.path = folder, .inode = 0}, lifetime_.guard([this](const auto&) {
    expired_.pop_front();
    if (!expired_.empty()) remove_next();
  }));
}

}  // namespace vproc
