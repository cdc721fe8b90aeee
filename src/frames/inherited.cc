#include "frames/inherited.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "streams/marks.h"

namespace vproc::frames {
namespace {

// As in "--jobserver-auth=3,4". Of several, the last counts.
bool is_job_server(int fd, std::string_view make_flags) {
  const std::size_t option = make_flags.rfind("--jobserver-");
  if (option == std::string_view::npos) return false;
  const std::string word(make_flags.substr(option, make_flags.find(' ', option) - option));
  const std::vector<std::string> parts = absl::StrSplit(word, absl::ByAnyChar("=,"));
  return std::ranges::count(parts, std::to_string(fd)) != 0;
}

Role role_of(const Streams& streams, const Descriptors& descriptors, const Descriptors::Entry& entry) {
  const auto& [fd, stream] = entry;
  const std::uint32_t type = streams.type_of(stream);
  const bool is_output = stream == descriptors.get(STDOUT_FILENO) || stream == descriptors.get(STDERR_FILENO);
  if (fd == STDOUT_FILENO || fd == STDERR_FILENO || stream->kind() == Description::Kind::withheld ||
      (Streams::is_jobs_own(stream) && stream->is_writable()))
    return Role::none;
  if (S_ISSOCK(type)) {
    const bool stands_for_pipe =
        fd == STDIN_FILENO && Streams::path_of(stream) == streams::paired_socket &&
        std::ranges::count(descriptors.entries(), stream, &Descriptors::Entry::stream) == 1;
    if (stands_for_pipe) return Role::input;
    return is_output && fd != STDIN_FILENO ? Role::none : Role::socket;
  }
  if (S_ISREG(type) && stream->is_writable()) return Role::written_file;
  if (!S_ISREG(type) && !S_ISFIFO(type)) return Role::none;
  return stream->is_readable() ? Role::input : Role::written_pipe;
}

}  // namespace

std::vector<Inherited> roles_of(const Streams& streams, const Descriptors& descriptors,
                                std::string_view make_flags) {
  std::vector<Inherited> all;
  for (const Descriptors::Entry& entry : descriptors.entries()) {
    const Role role = role_of(streams, descriptors, entry);
    const bool is_makes = S_ISFIFO(streams.type_of(entry.stream)) && is_job_server(entry.fd, make_flags);
    if (role != Role::none && !is_makes) all.push_back({entry.fd, entry.stream, role});
  }
  return all;
}

}  // namespace vproc::frames
