#include "native/trace/exports.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <memory>

#include "native/trace/procfs.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

Address find_export(std::string_view program, std::string_view name) {
  const auto header = part_of<Elf64_Ehdr>(program, 0);
  const auto section = [&](std::size_t index) {
    return part_of<Elf64_Shdr>(program, header.e_shoff + index * sizeof(Elf64_Shdr));
  };
  for (std::size_t i = 0; i < header.e_shnum; ++i) {
    const Elf64_Shdr symbols = section(i);
    if (symbols.sh_type != SHT_DYNSYM) continue;
    const std::uint64_t names = section(symbols.sh_link).sh_offset;
    for (std::size_t at = 0; at < std::min(symbols.sh_size, program.size()); at += sizeof(Elf64_Sym)) {
      const auto symbol = part_of<Elf64_Sym>(program, symbols.sh_offset + at);
      const std::string_view rest = program.substr(std::min(names + symbol.st_name, program.size()));
      if (symbol.st_value != 0 && rest.starts_with(name) && rest.substr(name.size()).starts_with('\0'))
        return symbol.st_value;
    }
    break;
  }
  return 0;
}

Address entry_point_of(pid_t tid) {
  const std::string table = procfs::read(tid, "auxv");
  for (std::size_t at = 0; at < table.size(); at += sizeof(Elf64_auxv_t)) {
    const auto [kind, value] = part_of<std::array<std::uint64_t, 2>>(table, at);
    if (kind == AT_ENTRY) return value;
  }
  return 0;
}

Exports::Exports(const Tracee& tracee) : entry_(entry_point_of(tracee.tid())) {
  constexpr off_t largest_program = 16 << 20;
  const auto program = std::make_shared<std::string>();
  const bool is_read = tracee.strand().call_on_thread([tid = tracee.tid(), program] {
    const RealFd file = RealFd::open(procfs::path(tid, "exe"), O_RDONLY);
    struct stat status {};
    if (fstat(file.get(), &status) != 0 || status.st_size > largest_program) return false;
    program->resize(status.st_size);
    return ::read(file.get(), program->data(), program->size()) == status.st_size;
  });
  if (is_read) program_ = std::move(*program);
}

Address Exports::find(std::string_view name) const {
  const Address unrelocated = find_export(program_, name);
  return unrelocated == 0 || entry_ == 0 ? 0
                                         : unrelocated + entry_ - part_of<Elf64_Ehdr>(program_, 0).e_entry;
}

}  // namespace vproc::native
