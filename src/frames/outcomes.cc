#include "frames/outcomes.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/callbacks.h"
#include "frames/deed.h"
#include "vproc/requeued.h"

namespace vproc::frames {
namespace {

using Outcome = KernelHooks::Outcome;
using Found = local::MarkRun::Found;
using Step = local::MarkRun::Step;

// What the core keeps until all of the need's processes have ended.
struct DueReceipt {
  std::string path;
  std::vector<SideFile> side_files;
  WorkingFolder folder;
  local::MarkRun marks;
};

constexpr Duration rest_in_shortage = 200ms;

Notice no_receipt(std::string_view reason) {
  return {.text = "a need that succeeded will run again in a later attempt, since " + std::string(reason),
          .forbids_success = false};
}

std::filesystem::path path_of(const Pledge& pledge, const std::string& output) {
  return std::filesystem::path(pledge.folder.path) / output;
}

}  // namespace

Outcomes::Outcomes(Kernel& kernel, FileSystem& files)
    : kernel_(kernel), files_(files), shortage_timer_(kernel.timers(), [this] {
        for (const auto& again : std::exchange(postponed_, {})) again();
      }) {
  kernel.hooks().record_end = [this](const Vproc& process, KernelHooks::RunEnd end,
                                     const std::vector<std::string>& pledges,
                                     const std::function<void(Outcome)>& done) {
    const auto all = std::make_shared<Outcome>();
    const auto one_less = after_all(pledges.size(), [all, done] { done(*all); });
    const auto gather = [all, one_less](const Outcome& one) {
      std::ranges::copy(one.receipts, std::back_inserter(all->receipts));
      all->has_failed |= one.has_failed;
      one_less();
    };
    for (const std::string& bytes : pledges) {
      Run run{process.pid(),
              decode<Pledge>(bytes).value_or(Pledge{}),
              {.doubt = end.doubt, .was_cut_short = end.was_cut_short},
              gather};
      run.evidence.is_pledged_receipt = !run.pledge.stem.empty();
      judge(process, end.status, std::make_shared<Run>(std::move(run)));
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
  const Pledge& pledge = run->pledge;
  const bool gave_0 = status == Status::exited(0);
  // It goes as a checkpoint's parent does.
  if (pledge.checkpoint.place == local::Checkpoint::Place::loose && !pledge.marks.files.empty())
    hooks_.left_loose(process.job(), {pledge.marks.marks + "/any"});
  if (!gave_0 || run->evidence.was_cut_short) leave_loose(process.job(), pledge);
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy != nullptr && tenancy->attempt.or_blank().is_skipped) return run->done({});
  // It has outlived its script, so no need is left to remove its checkpoint.
  if (tenancy != nullptr && tenancy->is_spared && status == status_of_requeued()) {
    local::Checkpoint request = run->pledge.checkpoint;
    request.step = local::Checkpoint::Step::remove;
    return files_.tend(process.job(), request, lifetime_.guard([run](const auto&) { run->done({}); }));
  }
  if (gave_0 && run->evidence.doubt != Doubt::none) return carry_out(process, run, verdict_on(run->evidence));
  if (gave_0) return look_at_outputs(process, run);
  if (!Terms::Reasons{.fail = true}.include(status)) return run->done({});
  // One that is being killed may still be writing.
  if (status.kind == Status::Kind::killed && run->evidence.was_cut_short) return run->done({});
  fail(process, run, {});
}

void Outcomes::fail(const Vproc& process, const RunPtr& run, const Outcome& outcome) {
  mark(process.job(), run->pledge.folder, run->pledge.marks, Step::fail, [this, run, outcome] {
    if (const Vproc* ended = kernel_.awaiting_receipt(run->pid))
      conclude(*ended, run, outcome, /*has_failed=*/true);
  });
}

void Outcomes::leave_loose(const Job& job, const Pledge& pledge) {
  if (pledge.checkpoint.place == local::Checkpoint::Place::loose) hooks_.left_loose(job, pledge.checkpoint);
}

// Invariant: stamps count only if they were taken while the command's exit was unreported. After that, which
// SIGKILL can bring about, the files may be another attempt's, and half written.
void Outcomes::stamp(const Vproc& process, const RunPtr& run, local::Stamp request, const Replied& then) {
  request.path = run->pledge.folder.path;
  ask(process, run, std::move(request), then);
}

void Outcomes::ask(const Vproc& process, const RunPtr& run, local::Request request, const Replied& then) {
  const auto stamped = [this, run, request, then](const OrErrno<local::Reply>& reply) {
    const Vproc* ended = kernel_.awaiting_receipt(run->pid);
    if (ended == nullptr) return;
    if (reply || (reply.error() != too_many_agents && reply.error() != out_of_processes))
      return then(*ended, reply.map(&local::Reply::digest));
    postponed_.emplace_back([this, run, request, then] {
      if (const Vproc* still = kernel_.awaiting_receipt(run->pid)) ask(*still, run, request, then);
    });
    shortage_timer_.set_within(rest_in_shortage);
  };
  files_.within(run->pledge.folder, [&] { files_.tend(process.job(), request, lifetime_.guard(stamped)); });
}

void Outcomes::look_at_outputs(const Vproc& process, const RunPtr& run) {
  const auto stamped = [this, run](const Vproc& ended, const OrErrno<std::string>& digests) {
    const Pledge& pledge = run->pledge;
    const auto now = local::Stamp::each_in(digests, pledge.outputs.size());
    for (std::size_t i = 0; i < now.size(); ++i) {
      const bool is_local = files_.is_local(path_of(pledge, pledge.outputs[i]).lexically_normal().native());
      run->evidence.outputs.push_back({pledge.outputs_before.at(i), now[i], is_local});
    }
    check_marks(ended, run);
  };
  stamp(process, run, {.files = run->pledge.outputs, .is_of_each = true, .log = run->pledge.log}, stamped);
}

void Outcomes::check_marks(const Vproc& process, const RunPtr& run) {
  const auto checked = [this, run](const Vproc& ended, const OrErrno<std::string>& reply) {
    const Pledge& pledge = run->pledge;
    const Found found = decode<Found>(reply.value_or("")).value_or(Found{});
    for (const std::string& file : found.leftovers) {
      run->evidence.has_leftover |=
          path_of(pledge, file).lexically_normal() != path_of(pledge, pledge.log).lexically_normal();
    }
    const std::set<std::string> carried_over(found.carried_over.begin(), found.carried_over.end());
    for (std::size_t i = 0; i < pledge.outputs.size(); ++i)
      run->evidence.outputs[i].is_carried_over = carried_over.contains(pledge.outputs[i]);
    const Verdict verdict = verdict_on(run->evidence);
    if (verdict.kind == Verdict::Kind::failed) return carry_out(ended, run, verdict);
    check_sizes(ended, run);
  };
  local::MarkRun request = run->pledge.marks;
  if (request.files.empty() || (request.run.number == 1 && request.run.jobs_attempt < 2))
    return checked(process, {});
  request.step = Step::check;
  ask(process, run, request, checked);
}

void Outcomes::check_sizes(const Vproc& process, const RunPtr& run) {
  if (!Kernel::has_had_key_look(process)) return compare_inputs(process, run);
  const auto one_less = after_all(run->pledge.outputs.size(), [this, run] {
    if (const Vproc* ended = kernel_.awaiting_receipt(run->pid)) compare_inputs(*ended, run);
  });
  const auto found = lifetime_.guard([run, one_less](const OrErrno<FileStatus>& file) {
    run->evidence.has_empty_output_after_key_look |= !file || (S_ISREG(file->mode) && file->size == 0);
    one_less();
  });
  for (const std::string& output : run->pledge.outputs)
    files_.stat(process.job(), path_of(run->pledge, output), /*follow_link=*/true, found);
}

// A link that is put back brings back its file's stamp, so a later attempt could not tell.
void Outcomes::compare_inputs(const Vproc& process, const RunPtr& run) {
  if (run->pledge.inputs.empty()) return flush(process, run);
  stamp(process, run, {.files = run->pledge.inputs, .with_links = true},
        [this, run](const Vproc& ended, const OrErrno<std::string>& digest) {
          run->evidence.are_inputs_same = digest == run->pledge.inputs_stamps;
          flush(ended, run);
        });
}

// The stamps are taken now, though other processes of the need may last: once the command's exit has been
// reported, what is written to the outputs may be anybody's.
void Outcomes::flush(const Vproc& process, const RunPtr& run) {
  local::Stamp request{.purpose = local::Stamp::Purpose::outputs};
  for (std::size_t i = 0; i < run->pledge.outputs.size(); ++i) {
    const Evidence::Output& output = run->evidence.outputs[i];
    if (const int error = local::Stamp::error_in(output.now); error != 0 && !output.is_local) {
      run->evidence.flush_error = error;
    } else if (!output.is_local) {
      request.files.push_back(run->pledge.outputs[i]);
    }
  }
  stamp(process, run, request, [this, run](const Vproc& ended, const OrErrno<std::string>& digest) {
    if (!digest) run->evidence.flush_error = digest.error();
    run->synced_stamps = digest.value_or("");
    carry_out(ended, run, verdict_on(run->evidence));
  });
}

void Outcomes::carry_out(const Vproc& process, const RunPtr& run, const Verdict& verdict) {
  const Job& job = process.job();
  const Pledge& pledge = run->pledge;
  if (verdict.kind == Verdict::Kind::failed) {
    kernel_.add_notice(job.id,
                       {.text = "a need has failed though its command gave 0, since " + verdict.reason,
                        .forbids_success = false});
    leave_loose(job, pledge);
    return fail(process, run, {.has_failed = true});
  }
  Outcome outcome;
  if (verdict.kind == Verdict::Kind::done)
    outcome.receipts = {
        encode(DueReceipt{pledge.stem + run->synced_stamps, pledge.side_files, pledge.folder, pledge.marks})};
  const std::function<void()> go_on = lifetime_.guard([this, run, outcome] {
    if (const Vproc* still = kernel_.awaiting_receipt(run->pid))
      conclude(*still, run, outcome, /*has_failed=*/false);
  });
  if (verdict.kind == Verdict::Kind::done_without_receipt) {
    if (!verdict.reason.empty()) kernel_.add_notice(job.id, no_receipt(verdict.reason));
    return mark(job, pledge.folder, pledge.marks, Step::finish, go_on);
  }
  // Invariant: the record forbids the client to cut its file back before any receipt lets a writer be
  // skipped.
  if (pledge.writes_clients_file) return hooks_.keep_output(job.id, go_on);
  go_on();
}

// A sick machine must not cost a checkpoint, and a bad checkpoint must not cost every retry. So one outlasts
// a single failure. A run that was cut short may have saved its work just now, whatever status it gave.
void Outcomes::conclude(const Vproc& process, const RunPtr& run, Outcome outcome, bool has_failed) {
  if (run->evidence.was_cut_short) return run->done(std::move(outcome));
  using enum local::Checkpoint::Step;
  local::Checkpoint request = run->pledge.checkpoint;
  request.step = has_failed && !run->pledge.follows_failure ? note_failure : remove;
  files_.tend(process.job(), request,
              lifetime_.guard([run, outcome = std::move(outcome)](const auto&) { run->done(outcome); }));
}

void Outcomes::mark(const Job& job, const WorkingFolder& folder, local::MarkRun marks, Step step,
                    const std::function<void()>& done) {
  if (marks.files.empty()) return done();
  marks.step = step;
  const auto marked = [this, id = job.id, done](const OrErrno<local::Reply>& reply) {
    if (reply && decode<Found>(reply->digest).value_or(Found{}).has_kept_aside) {
      kernel_.add_notice(
          id, {.text = "a file of a need's -o was set aside after an unfinished run, and has been kept "
                       "beside it as .NAME.unfinished1 or the like, since it may hold another's work",
               .forbids_success = false});
    }
    done();
  };
  files_.within(folder, [&] { files_.tend(job, marks, lifetime_.guard(marked)); });
}

// The run is marked as done last, so that no failure leaves a whole picture with neither a receipt nor a
// mark.
void Outcomes::issue(const Job& job, const std::string& due, const std::function<void()>& issued) {
  const DueReceipt receipt = decode<DueReceipt>(due).value_or(DueReceipt{});
  const std::function<void()> done = [=, this] {
    mark(job, receipt.folder, receipt.marks, Step::finish, issued);
  };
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
