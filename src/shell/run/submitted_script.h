// Each attempt of a job runs the script that was submitted, whatever has become of its file. A short one is
// in the job's record. Long ones would fill the store, so the first attempt leaves a copy beside its
// receipts. A detached job's input is kept likewise, but is always left there, so that its stdin is a file.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vproc::shell {

class Process;

std::string name_of_copy(std::string_view kind, std::string_view text);  // It holds the text's digest.
void keep_submitted_script(
    Process& process);  // For a shell that is starting: leaves the copy, if one is due.
// For a shell that is starting, and is to read the file `name`. Nothing if it has only that to go by.
std::optional<std::string> submitted_script(Process& process, std::string_view name);
// For the prologue of a job that has been resumed. False, with a notice, if the file cannot be read.
bool take_script_anew(Process& process, std::string_view name);
int keep_submitted_input(Process& process);  // Leaves the copy, if one is due. It gives an errno, or 0.
// For a detached job's prologue. False, with a notice, if stdin cannot be what was submitted.
bool open_submitted_input(Process& process);

}  // namespace vproc::shell
