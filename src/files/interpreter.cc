#include "files/interpreter.h"

#include <elf.h>
#include <linux/binfmts.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <vector>

namespace vproc::files {
namespace {

std::string loader_of(int fd) {
  Elf64_Ehdr header{};
  if (pread(fd, &header, sizeof header, 0) != sizeof header) return {};
  std::vector<Elf64_Phdr> parts(header.e_phnum);
  if (pread(fd, parts.data(), parts.size() * sizeof(Elf64_Phdr), static_cast<off_t>(header.e_phoff)) < 0)
    return {};
  const auto part = std::ranges::find(parts, PT_INTERP, &Elf64_Phdr::p_type);
  std::array<char, PATH_MAX + 1> name{};
  if (part == parts.end() || pread(fd, name.data(), PATH_MAX, static_cast<off_t>(part->p_offset)) < 0)
    return {};
  return name.data();
}

}  // namespace

std::string interpreter_named_in(int fd) {
  std::string head(BINPRM_BUF_SIZE, '\0');
  head.resize(std::max<ssize_t>(pread(fd, head.data(), head.size(), 0), 0));
  if (head.starts_with(ELFMAG)) return loader_of(fd);
  const std::size_t start = head.find_first_not_of(" \t", 2);
  if (!head.starts_with("#!") || start == head.npos) return {};
  return head.substr(start, head.find_first_of(std::string_view(" \t\n\0", 4), start) - start);
}

}  // namespace vproc::files
