// The calls that need a name to exist, and alter or consult what has it without opening it. They are trapped
// along with making_calls.
#pragma once

#include <sys/syscall.h>

#include <array>

namespace vproc::native {

inline constexpr std::array altering_calls{SYS_chmod,       SYS_chown,        SYS_lchown,   SYS_utime,
                                           SYS_utimes,      SYS_truncate,     SYS_setxattr, SYS_lsetxattr,
                                           SYS_removexattr, SYS_lremovexattr, SYS_fchmodat, SYS_fchownat,
                                           SYS_futimesat,   SYS_utimensat};
inline constexpr std::array consulting_calls{SYS_chdir,     SYS_readlink,   SYS_readlinkat,
                                             SYS_statfs,    SYS_getxattr,   SYS_lgetxattr,
                                             SYS_listxattr, SYS_llistxattr, SYS_inotify_add_watch};

// Whether one of these has a folder's descriptor before its path.
constexpr bool takes_folder(long call) {
  return call == SYS_fchmodat || call == SYS_fchownat || call == SYS_futimesat || call == SYS_utimensat ||
         call == SYS_readlinkat;
}

}  // namespace vproc::native
