// The functions that vproc and libstdc++ call, and that glibc has only from 2.36. With these the programs
// start on 2.34.
#include <sys/mount.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdlib>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" {

void arc4random_buf(void* buffer, std::size_t size) noexcept {
  for (std::size_t done = 0; done < size;) {
    const ssize_t count = getrandom(static_cast<char*>(buffer) + done, size - done, 0);
    if (count < 0 && errno != EINTR) std::abort();
    if (count > 0) done += count;
  }
}

std::uint32_t arc4random() noexcept {
  std::uint32_t number = 0;
  arc4random_buf(&number, sizeof number);
  return number;
}

int fsopen(const char* type, unsigned flags) noexcept {
  return static_cast<int>(syscall(SYS_fsopen, type, flags));
}

int fsconfig(int context, unsigned command, const char* key, const void* value, int extra) noexcept {
  return static_cast<int>(syscall(SYS_fsconfig, context, command, key, value, extra));
}

int fsmount(int context, unsigned flags, unsigned attributes) noexcept {
  return static_cast<int>(syscall(SYS_fsmount, context, flags, attributes));
}

int open_tree(int folder, const char* path, unsigned flags) noexcept {
  return static_cast<int>(syscall(SYS_open_tree, folder, path, flags));
}

int move_mount(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) noexcept {
  return static_cast<int>(syscall(SYS_move_mount, from_folder, from, to_folder, to, flags));
}

int mount_setattr(int folder, const char* path, unsigned flags, mount_attr* attributes,
                  std::size_t size) noexcept {
  return static_cast<int>(syscall(SYS_mount_setattr, folder, path, flags, attributes, size));
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
