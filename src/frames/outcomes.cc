#include "frames/outcomes.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/callbacks.h"
#include "frames/deed.h"
#include "vproc/requeued.h"

namespace vproc::frames {
namespace {

using Outcome = KernelHooks::Outcome;

// What the core keeps until all of the need's processes have ended.
struct DueReceipt {
  std::string path;
  std::vector<SideFile> side_files;
};

Notice no_receipt(std::string_view reason) {
  return {.text = "a need that succeeded will run again in a later attempt, since " + std::string(reason),
          .forbids_success = false};
}

std::filesystem::path path_of(const Pledge& pledge, const std::string& output) {
  return std::filesystem::path(pledge.folder.path) / output;
}

}  // namespace

Outcomes::Outcomes(Kernel& kernel, FileSystem& files) : kernel_(kernel), files_(files) {
  kernel.hooks().record_end = [this](const Vproc& process, Status status, bool was_cut_short,
                                     const std::vector<std::string>& pledges,
                                     const std::function<void(Outcome)>& done) {
    const auto all = std::make_shared<Outcome>();
    const auto one_less = after_all(pledges.size(), [all, done] { done(*all); });
    const auto gather = [all, one_less](const Outcome& one) {
      std::ranges::copy(one.receipts, std::back_inserter(all->receipts));
      all->lacks_output |= one.lacks_output;
      one_less();
    };
    for (const std::string& bytes : pledges) {
      Run run{process.pid(), decode<Pledge>(bytes).value_or(Pledge{}), was_cut_short, gather};
      judge(process, status, std::make_shared<Run>(std::move(run)));
    }
  };
  kernel.hooks().record_skip = [this](const Job& job, const std::string& mark, const std::string& names,
                                      const std::function<void()>& done) {
    const auto made = [this, id = job.id, done](const OrErrno<local::Reply>& reply) {
      if (!reply) kernel_.add_notice(id, notice_of_unwritten_mark(reply.error()));
      done();
    };
    files_.tend(job, local::MakeReceipt{mark, names}, lifetime_.guard(made));
  };
  kernel.hooks().issue_receipts = [this](const Vproc& last, const KernelHooks::Receipts& receipts,
                                         std::function<void()> done) {
    const auto one_less = after_all(receipts.size(), std::move(done));
    for (const std::string& due : receipts) issue(last.job(), due, one_less);
  };
}

void Outcomes::judge(const Vproc& process, Status status, const RunPtr& run) {
  const bool gave_0 = status == Status::exited(0);
  if (run->pledge.checkpoint.place == local::Checkpoint::Place::loose && (!gave_0 || run->was_cut_short))
    hooks_.left_loose(process.job(), run->pledge.checkpoint);
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy != nullptr && tenancy->attempt.or_blank().is_skipped) return run->done({});
  // It has outlived its script, so no need is left to remove its checkpoint.
  if (tenancy != nullptr && tenancy->is_spared && status == status_of_requeued()) {
    local::Checkpoint request = run->pledge.checkpoint;
    request.step = local::Checkpoint::Step::remove;
    return files_.tend(process.job(), request, lifetime_.guard([run](const auto&) { run->done({}); }));
  }
  if (gave_0) return check_outputs(process, run);
  if (!Terms::Reasons{.fail = true}.include(status)) return run->done({});
  conclude(process, run, /*has_failed=*/true);
}

// Invariant: stamps count only if they were taken while the command's exit was unreported. After that, which
// SIGKILL can bring about, the files may be another attempt's, and half written.
void Outcomes::stamp(const Vproc& process, const RunPtr& run, local::Stamp request, const Replied& then) {
  const auto stamped = [this, then, pid = run->pid](const OrErrno<local::Reply>& reply) {
    if (const Vproc* ended = kernel_.awaiting_receipt(pid)) then(*ended, reply);
  };
  request.path = run->pledge.folder.path;
  files_.within(run->pledge.folder, [&] { files_.tend(process.job(), request, lifetime_.guard(stamped)); });
}

bool Outcomes::is_local(const Pledge& pledge, const std::string& output) const {
  return files_.is_local(path_of(pledge, output).lexically_normal().native());
}

// A file of one machine's own may have been made on another machine than this.
void Outcomes::check_outputs(const Vproc& process, const RunPtr& run) {
  const auto stamped = [this, run](const Vproc& ended, const OrErrno<local::Reply>& reply) {
    const Pledge& pledge = run->pledge;
    const auto now = local::Stamp::each_in(reply ? reply->digest : "", pledge.outputs.size());
    for (std::size_t i = 0; i < now.size(); ++i) {
      if (now[i] == local::Stamp::unknown || is_local(pledge, pledge.outputs[i])) continue;
      const bool is_missing = now[i] == local::Stamp::missing;
      if (!is_missing && now[i] != pledge.outputs_before.at(i)) continue;
      return fail(ended, run,
                  fmt::format("a file of its -o was {}: check the name that the command writes to",
                              is_missing ? "never made" : "left as it was"));
    }
    if (Kernel::has_had_key_look(ended)) return check_sizes(ended, run);
    compare_inputs(ended, run);
  };
  stamp(process, run, {.files = run->pledge.outputs, .is_of_each = true}, stamped);
}

// A look for a key and a filter's read are the same calls. A filter that stopped at the error made nothing.
void Outcomes::check_sizes(const Vproc& process, const RunPtr& run) {
  const auto has_empty = std::make_shared<bool>(false);
  const auto one_less = after_all(run->pledge.outputs.size(), [this, run, has_empty] {
    const Vproc* ended = kernel_.awaiting_receipt(run->pid);
    if (ended == nullptr) return;
    if (!*has_empty) return compare_inputs(*ended, run);
    fail(*ended, run,
         "it read its stdin, which it does not get, and a file of its -o is empty: redirect inside the need, "
         "as in sh -c 'render <scene', or give the need </dev/null");
  });
  const auto found = lifetime_.guard([has_empty, one_less](const OrErrno<FileStatus>& file) {
    *has_empty |= !file || (S_ISREG(file->mode) && file->size == 0);
    one_less();
  });
  for (const std::string& output : run->pledge.outputs)
    files_.stat(process.job(), path_of(run->pledge, output), /*follow_link=*/true, found);
}

void Outcomes::fail(const Vproc& process, const RunPtr& run, std::string_view reason) {
  kernel_.add_notice(process.job().id,
                     {.text = "a need has failed though its command gave 0, since " + std::string(reason),
                      .forbids_success = false});
  run->outcome.lacks_output = true;
  if (run->pledge.checkpoint.place == local::Checkpoint::Place::loose)
    hooks_.left_loose(process.job(), run->pledge.checkpoint);
  conclude(process, run, /*has_failed=*/true);
}

// A link that is put back brings back its file's stamp, so a later attempt could not tell.
void Outcomes::compare_inputs(const Vproc& process, const RunPtr& run) {
  if (run->pledge.stem.empty() || run->was_cut_short) return conclude(process, run, /*has_failed=*/false);
  if (run->pledge.inputs.empty()) return draw_up(process, run);
  stamp(process, run, {.files = run->pledge.inputs, .with_links = true},
        [this, run](const Vproc& ended, const OrErrno<local::Reply>& reply) {
          if (reply && reply->digest == run->pledge.inputs_stamps) return draw_up(ended, run);
          conclude(ended, run, /*has_failed=*/false);
        });
}

// The stamps are taken now, though other processes of the need may last: once the command's exit has been
// reported, what is written to the outputs may be anybody's.
void Outcomes::draw_up(const Vproc& process, const RunPtr& run) {
  const auto give_up = [this, run](const Vproc& ended, std::string_view reason) {
    kernel_.add_notice(ended.job().id, no_receipt(reason));
    conclude(ended, run, /*has_failed=*/false);
  };
  const Pledge& pledge = run->pledge;
  if (std::ranges::any_of(pledge.outputs,
                          [&](const std::string& output) { return is_local(pledge, output); }))
    return give_up(process, "a file of its -o is one machine's own");

  const auto synced = [=, this](const Vproc& ended, const OrErrno<local::Reply>& reply) {
    if (!reply)
      return give_up(ended,
                     "a file of its -o cannot be synced: " + local::explain_stamp_error(reply.error()));
    run->outcome.receipts = {encode(DueReceipt{run->pledge.stem + reply->digest, run->pledge.side_files})};
    if (!run->pledge.writes_clients_file) return conclude(ended, run, /*has_failed=*/false);
    // Invariant: the record forbids the client to cut its file back before any receipt lets a writer be
    // skipped.
    const auto kept = [this, run] {
      if (const Vproc* still = kernel_.awaiting_receipt(run->pid))
        conclude(*still, run, /*has_failed=*/false);
    };
    hooks_.keep_output(ended.job().id, lifetime_.guard(kept));
  };
  stamp(process, run, {.files = pledge.outputs, .purpose = local::Stamp::Purpose::outputs}, synced);
}

// A sick machine must not cost a checkpoint, and a bad checkpoint must not cost every retry. So one outlasts
// a single failure. A run that was cut short may have saved its work just now, whatever status it gave.
void Outcomes::conclude(const Vproc& process, const RunPtr& run, bool has_failed) {
  if (run->was_cut_short) return run->done(run->outcome);
  using enum local::Checkpoint::Step;
  local::Checkpoint request = run->pledge.checkpoint;
  request.step = has_failed && !run->pledge.follows_failure ? note_failure : remove;
  files_.tend(process.job(), request, lifetime_.guard([run](const auto&) { run->done(run->outcome); }));
}

void Outcomes::issue(const Job& job, const std::string& due, const std::function<void()>& done) {
  const DueReceipt receipt = decode<DueReceipt>(due).value_or(DueReceipt{});
  const auto are_unused = std::make_shared<bool>(true);
  const auto one_less = after_all(receipt.side_files.size() + 1, [=, this, path = receipt.path] {
    if (*are_unused) return write_receipt(job, path, done);
    kernel_.add_notice(job.id,
                       no_receipt("a file that it inherited, opened with >, may have its output: open "
                                  "that inside the need and name it with -o, or use >>"));
    done();
  });
  for (const SideFile& file : receipt.side_files) {
    files_.stat(job, file.path, /*follow_link=*/true, lifetime_.guard([=](const OrErrno<FileStatus>& now) {
      *are_unused &= now && file.is_unused(*now);
      one_less();
    }));
  }
  one_less();
}

// It is claimed first, so that it serves no need of the attempt that has made it.
void Outcomes::write_receipt(const Job& job, const std::string& path, const std::function<void()>& done) {
  const auto made = [this, id = job.id, done](const OrErrno<local::Reply>& reply) {
    if (!reply)
      kernel_.add_notice(
          id, no_receipt("its receipt cannot be written: " + local::explain_stamp_error(reply.error())));
    done();
  };
  const auto claimed = [=, this](const OrErrno<local::Reply>& reply) {
    if (!reply && reply.error() != EEXIST) return made(reply);
    files_.tend(job, local::MakeReceipt{path}, lifetime_.guard(made));
  };
  if (job.attempt < 2) return claimed(local::Reply{});
  files_.tend(job, local::Claim{claim_of(path, job.id)}, lifetime_.guard(claimed));
}

}  // namespace vproc::frames
