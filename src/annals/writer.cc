#include "annals/writer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>
#include <system_error>

#include "os/accounts.h"
#include "os/fd.h"
#include "os/history_user.h"

namespace vproc::annals {
namespace {

namespace fs = std::filesystem;

void require(bool has_succeeded, const fs::path& path) {
  if (!has_succeeded)
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.native());
}

os::Fd require_open(OrErrno<os::Fd> folder, const fs::path& path) {
  if (!folder)
    throw std::system_error(folder.error(), std::generic_category(), "cannot write " + path.native());
  return std::move(*folder);
}

// Here and below, `folder` is the one that holds `path`.
os::Fd open_to_write(const os::Fd& folder, const fs::path& path, int flags) {
  return os::Fd(
      ::openat(folder.get(), path.filename().c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC | flags, 0644));
}

void write_and_sync(const os::Fd& file, const fs::path& path, std::string_view text) {
  require(static_cast<bool>(file), path);
  while (!text.empty()) {
    const ssize_t count = ::write(file.get(), text.data(), text.size());
    require(count > 0, path);
    text.remove_prefix(count);
  }
  require(::fdatasync(file.get()) == 0, path);
}

// Not every file system can sync a folder, and we may have no right to read it.
void sync_name(const os::Fd& folder, const fs::path& path) {
  const os::Fd readable(::openat(folder.get(), ".", O_RDONLY | O_CLOEXEC));
  require(!readable || ::fsync(readable.get()) == 0 || errno != EIO, path);
}

void replace(const os::Fd& folder, const fs::path& path, ViewNumber term, std::string_view text) {
  const std::string draft = fmt::format(".draft.{}", term);
  write_and_sync(open_to_write(folder, draft, O_CREAT | O_TRUNC), path, text);
  require(::renameat(folder.get(), draft.c_str(), folder.get(), path.filename().c_str()) == 0, path);
  sync_name(folder, path);
}

os::Fd provide_folder(const os::Fd& folder, const fs::path& path, Uid writer) {
  if (!is_there_and_trusted(path, writer)) {
    require(::mkdirat(folder.get(), path.filename().c_str(), 0755) == 0 || errno == EEXIST, path);
    require(is_there_and_trusted(path, writer), path);
    sync_name(folder, path);
  }
  return require_open(open_trusted_folder(path.filename(), writer, folder.get()), path);
}

os::Fd provide_folder_of(const Volume& volume) {
  const fs::path book = volume.book.folder;
  const os::Fd above(::open((book.parent_path() / ".").c_str(), O_PATH | O_CLOEXEC));
  require(static_cast<bool>(above), book);
  return provide_folder(provide_folder(above, book, volume.book.writer), volume.folder(), volume.book.writer);
}

// In a folder such as `scratch`, anybody may have taken the name. What they have put there is kept.
void set_aside_if_a_users(const fs::path& path, Uid writer) {
  if (!is_a_users(path, writer) ||
      (fs::status(path.parent_path()).permissions() & fs::perms::sticky_bit) == fs::perms::none)
    return;
  std::error_code ignored;  // A server that squashes root refuses, and the folder is then refused by name.
  fs::rename(path, fmt::format("{}.not-the-farms.{:08x}", path.native(), std::random_device()()), ignored);
}

// Otherwise it is a folder that only root can write or make, such as one from an earlier release.
bool is_for_history_user(const history::Shelfmark& book) {
  if (is_a_users(book.folder, book.writer)) return false;
  const os::AsHistoryUser user;
  const auto may_write = [](const fs::path& folder) {
    return ::faccessat(AT_FDCWD, folder.c_str(), W_OK, AT_EACCESS) == 0;
  };
  return may_write(book.folder) || (errno == ENOENT && may_write(fs::path(book.folder).parent_path()));
}

// Lists the volume anew.
bool has_later_term(Volume& volume, ViewNumber term) {
  volume.list_again();
  return !volume.terms.empty() && *volume.terms.rbegin() > term;
}

void require_latest(Volume& volume, ViewNumber term) {
  if (has_later_term(volume, term))
    throw std::runtime_error("another coordinator has taken over " + volume.folder().native());
}

}  // namespace

void Writer::write(ViewNumber term, const history::Page& page) {
  using enum Volume::Part;
  std::optional<os::AsHistoryUser> user;
  if (is_for_history_user(book_)) user.emplace();
  if (std::ranges::count(page.attempts, needs, Volume::part_for) != 0) write_part(term, page, needs);
  if (page.reckoning) open_.erase({page.job.id, needs});
  write_part(term, page, attempts);
}

// After a failure nothing is known of the file, so the next write begins by reading it.
void Writer::write_part(ViewNumber term, const history::Page& page, Volume::Part part) {
  auto known = open_.extract({page.job.id, part});
  const bool is_known = known && known.mapped().term == term;
  Contents contents = is_known ? std::move(known.mapped())
                               : Contents{term, os::name_of_user(static_cast<std::uint32_t>(page.job.uid))};
  std::vector<Frame> frames;
  frames.reserve(page.attempts.size());
  for (const Attempt& attempt : page.attempts) {
    if (Volume::part_for(attempt) == part) frames.push_back(Frame::of(page.job, contents.user, attempt));
  }

  Volume volume{.book = book_, .job = page.job.id.number, .began = page.job.began, .part = part};
  // A restore of etcd takes the terms back, and opens jobs again. They need nothing but an end.
  if (frames.empty() && !is_a_users(book_.folder, book_.writer) && has_later_term(volume, term)) {
    if (page.reckoning && !volume.reckoning()) {
      std::size_t attempts = 0;
      volume.read({}, [&](const Frame&) { ++attempts; });
      write_reckoning(volume, term, page, attempts);
    }
    return;
  }
  if (!is_known || !append(volume, contents, frames)) rewrite(volume, contents, std::move(frames));
  require_latest(volume, term);
  if (volume.terms.size() > 1) rewrite(volume, contents, {});  // An earlier term's write has landed late.
  if (!page.reckoning || part == Volume::Part::needs) {
    open_[{page.job.id, part}] = std::move(contents);
    return;
  }
  write_reckoning(volume, term, page, contents.standings.size());
}

void Writer::write_reckoning(const Volume& volume, ViewNumber term, const history::Page& page,
                             std::size_t attempts) const {
  history::Reckoning reckoning = *page.reckoning;
  if (reckoning.is_from_backup && volume.reckoning()) return;
  reckoning.attempts = std::max(reckoning.attempts, attempts);
  replace(require_open(volume.open_folder(), volume.folder()), volume.path_of_reckoning(), term,
          Sealer(secret_, volume.subject_of_reckoning()).seal(line_of(page.job, reckoning)));
}

// False if an end has to be corrected, or somebody has removed, cut or added to the file.
bool Writer::append(const Volume& volume, Contents& contents, const std::vector<Frame>& frames) {
  std::string lines;
  for (const Frame& frame : frames) {
    const auto [known, is_new] = contents.standings.try_emplace(frame.key(), frame.standing());
    if (is_new) lines += frame.line();
    if (frame.standing() > known->second) return false;
  }
  const fs::path path = volume.path_of(contents.term);
  const OrErrno<os::Fd> folder = volume.open_folder();
  if (!folder) return false;
  const os::Fd file = open_to_write(*folder, path, O_APPEND);
  if (!file && errno == ENOENT) return false;
  if (struct stat found{};
      ::fstat(file.get(), &found) == 0 && std::cmp_not_equal(found.st_size, contents.sealer->size()))
    return false;
  write_and_sync(file, path, contents.sealer->seal(std::move(lines)));
  return true;
}

void Writer::rewrite(Volume& volume, Contents& contents, std::vector<Frame> frames) const {
  set_aside_if_a_users(volume.book.folder, volume.book.writer);
  const os::Fd folder = provide_folder_of(volume);
  require_latest(volume, contents.term);
  const fs::path path = volume.path_of(contents.term);
  require(static_cast<bool>(open_to_write(folder, path, O_CREAT)), path);
  require_latest(volume, contents.term);

  std::string lines;
  contents.standings.clear();
  volume.read(std::move(frames), [&](const Frame& frame) {
    contents.standings[frame.key()] = frame.standing();
    lines += frame.line();
  });
  contents.sealer.emplace(secret_, volume.subject_of_attempts());
  replace(folder, path, contents.term, contents.sealer->seal(std::move(lines)));
  for (const ViewNumber earlier : volume.terms) {
    const fs::path old = volume.path_of(earlier);
    if (earlier < contents.term)
      require(::unlinkat(folder.get(), old.filename().c_str(), 0) == 0 || errno == ENOENT, old);
  }
}

}  // namespace vproc::annals
