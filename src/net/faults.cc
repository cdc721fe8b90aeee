#include "net/faults.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

namespace vproc::net {

Outcome<std::shared_ptr<Faults>> Faults::map(const std::filesystem::path& path) {
  const Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file || ::ftruncate(file.get(), sizeof(Faults)) != 0) return system_failure(path.native());
  void* table = ::mmap(nullptr, sizeof(Faults), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (table == MAP_FAILED) return system_failure(path.native());
  return std::shared_ptr<Faults>(static_cast<Faults*>(table),
                                 [](Faults* faults) { ::munmap(faults, sizeof(Faults)); });
}

}  // namespace vproc::net
