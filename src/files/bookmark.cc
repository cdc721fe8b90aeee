#include "files/bookmark.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "files/operations.h"

namespace vproc::files {

OrErrno<Bookmark> MakeBookmark::perform(Descriptor& file) const {
  OrErrno<FilePlace> place = Locate{}.perform(file);
  if (!place) return tl::unexpected(place.error());
  if (is_kernels_file(place->path)) return tl::unexpected(ESPIPE);
  const OrErrno<FileStatus> named = Stat{place->path}.perform();
  if (!named || named->inode != place->inode) return tl::unexpected(ESTALE);
  const int use = place->flags & O_ACCMODE;
  const int rights = (use != O_WRONLY ? R_OK : 0) | (use != O_RDONLY ? W_OK : 0);
  const OrErrno<void> allowed = Access{place->path, rights}.perform();
  return allowed.map([&] { return Bookmark{std::move(*place), birth_of(file.fd())}; });
}

OrErrno<void> GoToBookmark::perform(Descriptor& file) const {
  struct stat found {};
  if (fstat(file.fd(), &found) != 0) return last_error();
  const FilePlace& place = bookmark.place;
  if (!S_ISREG(found.st_mode) || found.st_ino != place.inode || found.st_uid != place.owner ||
      birth_of(file.fd()) != bookmark.birth)
    return tl::unexpected(ESTALE);
  return Seek{static_cast<std::int64_t>(place.offset), SEEK_SET}.perform(file).map([](std::uint64_t) {});
}

}  // namespace vproc::files
