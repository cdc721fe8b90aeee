#include "shell/builtins/kept_outputs.h"

#include "frames/kept_notes.h"

namespace vproc::shell {

// Whatever fails here leaves no record, and the frame then starts afresh.
Outcome stamp_kept_outputs(Invocation& call) {
  using frames::KeptNote;
  Process& process = call.process;
  const Job& job = process.self.job();
  const bool is_wanted = frames::KeptNotes::are_for(job) && !job.may_overlap;
  if (call.operands.empty()) {
    std::string names;
    if (is_wanted) {
      for (const std::string& name : process.ask([&] { return Io::list(KeptNote::folder_of(job)); }).names)
        if (KeptNote::is_name(name)) names += name + ' ';
    }
    process.assign(Name("vp_notes"), Text(names));
    return 0;
  }
  if (!is_wanted) return 1;
  const std::string path = KeptNote::folder_of(job) + '/' + std::string(call.operands.front().view());
  const auto note = KeptNote::parse(process.ask([&] { return Io::load(path, KeptNote::longest); }).data);
  if (!note) return 1;
  const Answer& stamps = process.ask([&] { return Io::stamp(note->look_at_outputs()); });
  // With an empty one, no later attempt records what this one's script may have done.
  const local::Claim record{note->record_of_outputs(path),
                            stamps.error == 0 ? frames::digest_of(stamps.data) : ""};
  return process.ask([&] { return Io::stamp(record); }).error == 0 ? 0 : 1;
}

}  // namespace vproc::shell
