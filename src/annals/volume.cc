#include "annals/volume.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <future>
#include <sstream>
#include <system_error>

#include "annals/seal.h"
#include "base/numbers.h"

namespace vproc::annals {
namespace {

namespace fs = std::filesystem;

std::system_error cannot_read(const fs::path& path) {
  return {errno, std::generic_category(), "cannot read " + path.native()};
}

bool is_nobodys(const struct stat& found) {
  return found.st_uid == os::nobody || found.st_uid == os::nfs_nobody;
}

bool is_nobodys(const fs::path& path) {
  struct stat found {};
  return ::stat(path.c_str(), &found) != 0 || is_nobodys(found);
}

std::string_view extension_of(Volume::Part part) { return part == Volume::Part::needs ? ".needs" : ".jsonl"; }

bool is_farms(const struct stat& found, Uid writer) {
  return found.st_uid == 0 || Uid{found.st_uid} == writer;
}

// A link of nobody's could lead a daemon to any file, and a FIFO would hold up its reader.
bool is_a_users(const struct stat& found, Uid writer) {
  return !is_farms(found, writer) &&
         !(is_nobodys(found) && (S_ISREG(found.st_mode) || S_ISDIR(found.st_mode)));
}

void require_trusted(const fs::path& path, const struct stat& found, Uid writer) {
  if (is_a_users(found, writer))
    throw std::runtime_error(
        fmt::format("{} is user {}'s, and not the farm's: remove it", path.native(), found.st_uid));
  const bool is_sticky_folder = S_ISDIR(found.st_mode) && (found.st_mode & S_ISVTX) != 0;
  if ((found.st_mode & (S_IWGRP | S_IWOTH)) != 0 && !is_sticky_folder && !S_ISLNK(found.st_mode))
    throw std::runtime_error(fmt::format("users could change {0}: run `chmod go-w {0}`", path.native()));
}

// The latest term's comes first. Empty if one has gone, since a later term has taken it over.
std::optional<std::vector<std::ifstream>> open_all(const Volume& volume) {
  std::vector<std::ifstream> files;
  for (auto term = volume.terms.rbegin(); term != volume.terms.rend(); ++term) {
    const fs::path path = volume.path_of(*term);
    if (!is_there_and_trusted(path, volume.book.writer)) return std::nullopt;
    if (files.emplace_back(path)) continue;
    if (errno == ENOENT || errno == ESTALE) return std::nullopt;
    throw cannot_read(path);
  }
  return files;
}

// Gives the part that is sealed, and adds the other lines to `damaged`, unless they may be a write under way.
std::string read_sealed(const Volume& volume, std::istream& file, bool has_ended, std::size_t& damaged) {
  std::string text;
  for (std::array<char, 1 << 16> piece{}; file.read(piece.data(), piece.size()).gcount() > 0;)
    text.append(piece.data(), file.gcount());
  const Inspection found = inspect(text, volume.book.public_key, volume.subject_of_attempts());
  if (has_ended || found.has_false_seal)
    damaged += std::ranges::count(std::string_view(text).substr(found.sound), '\n');
  text.resize(found.sound);
  return text;
}

struct Parsed {
  std::vector<Frame> frames;
  std::size_t damaged = 0;
};

Parsed parse_lines(const std::string& lines) {
  Parsed parsed;
  parsed.frames.reserve(std::ranges::count(lines, '\n'));
  // A last line with no newline is still being written.
  for (std::size_t start = 0, end = 0; (end = lines.find('\n', start)) != std::string::npos;
       start = end + 1) {
    std::optional<Frame> frame = Frame::parse(std::string_view(lines).substr(start, end - start));
    if (frame) parsed.frames.push_back(std::move(*frame));
    parsed.damaged += frame ? 0 : 1;
  }
  return parsed;
}

// Parsing is most of a reader's work, so the next pieces of a long file are parsed by other threads.
void parse_in_pieces(std::istream& file, const std::function<void(Parsed)>& take) {
  constexpr std::size_t piece_size = 256 << 10, most_ahead = 4;
  for (std::deque<std::future<Parsed>> ahead; file || !ahead.empty(); ahead.pop_front()) {
    while (file && ahead.size() < most_ahead) {
      std::string lines(piece_size, '\0');
      lines.resize(file.read(lines.data(), std::ssize(lines)).gcount());
      if (std::string rest; std::getline(file, rest) && !file.eof()) lines += rest + '\n';
      const auto policy = file ? std::launch::async | std::launch::deferred : std::launch::deferred;
      ahead.push_back(std::async(policy, parse_lines, std::move(lines)));
    }
    take(ahead.front().get());
  }
}

}  // namespace

bool is_a_users(const fs::path& path, Uid writer) {
  struct stat found {};
  return ::lstat(path.c_str(), &found) == 0 && is_a_users(found, writer);
}

bool is_there_and_trusted(const fs::path& path, Uid writer) {
  struct stat found {};
  if (::lstat(path.c_str(), &found) != 0) {
    // To open its folder makes a client of NFS forget that the name was absent.
    std::error_code ignored;
    const fs::directory_iterator refreshed(path.parent_path(), ignored);
    if (::lstat(path.c_str(), &found) != 0) return errno == ENOENT ? false : throw cannot_read(path);
  }
  require_trusted(path, found, writer);
  if (!S_ISLNK(found.st_mode)) return true;
  if (::stat(path.c_str(), &found) != 0) throw cannot_read(path);
  require_trusted(path, found, writer);
  return true;
}

OrErrno<os::Fd> open_trusted_folder(const fs::path& path, Uid writer, int start) {
  struct stat found {};
  const bool is_farms_link = ::fstatat(start, path.c_str(), &found, AT_SYMLINK_NOFOLLOW) == 0 &&
                             S_ISLNK(found.st_mode) && is_farms(found, writer);
  return os::open_folder_of({0, static_cast<uid_t>(writer), os::nobody, os::nfs_nobody},
                            is_farms_link ? path / "." : path, start);
}

OrErrno<os::Fd> Volume::open_folder() const {
  return open_trusted_folder(book.folder, book.writer).and_then([&](const os::Fd& above) {
    return open_trusted_folder(std::to_string(job), book.writer, above.get());
  });
}

void remove_book(const history::Shelfmark& book) try {
  if (!is_there_and_trusted(book.folder, book.writer)) return;
  for (const std::uint32_t job : Volume::jobs_in(book)) {
    if (!Volume::list(book, job).empty()) fs::remove_all(Volume{book, job}.folder());
  }
  fs::remove(book.folder);
} catch (const std::runtime_error&) {
  return;  // What is left is not ours.
}

std::vector<std::uint32_t> Volume::jobs_in(const history::Shelfmark& book) {
  std::vector<std::uint32_t> jobs;
  for (const fs::directory_entry& entry : fs::directory_iterator(book.folder)) {
    if (const auto job = parse_number<std::uint32_t>(entry.path().filename().native())) jobs.push_back(*job);
  }
  return jobs;
}

std::map<WallTime, Volume> Volume::list(const history::Shelfmark& book, std::uint32_t job, Part part) {
  std::map<WallTime, Volume> volumes;
  const fs::path folder = Volume{book, job}.folder();
  if (!is_there_and_trusted(folder, book.writer)) return volumes;
  const bool is_exposed = book.is_exposed || is_nobodys(book.folder) || is_nobodys(folder);
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const fs::path name = entry.path().stem();
    if (entry.path().extension() != extension_of(part) || !name.has_extension()) continue;
    const auto began = parse_number<std::int64_t>(name.stem().native());
    const auto term = parse_number<ViewNumber>(name.extension().native().substr(1));
    if (began && term)
      volumes.try_emplace(WallTime(*began), Volume{book, job, WallTime(*began), {}, is_exposed, part})
          .first->second.terms.insert(*term);
  }
  return volumes;
}

void Volume::list_again() {
  const Volume listed = list(book, job, part)[began];
  terms = listed.terms;
  is_exposed |= listed.is_exposed;
}

Volume Volume::of_needs() const {
  Volume needs{book, job, began, {}, is_exposed, Part::needs};
  needs.list_again();
  return needs;
}

fs::path Volume::folder() const { return fs::path(book.folder) / std::to_string(job); }
fs::path Volume::path_of(ViewNumber term) const {
  return folder() / fmt::format("{}.{}{}", began.count(), term, extension_of(part));
}
fs::path Volume::path_of_reckoning() const { return folder() / fmt::format("{}.end", began.count()); }

std::string Volume::subject() const { return fmt::format("{} {}", job, began.count()); }

std::optional<history::Reckoning> Volume::reckoning() const {
  if (!is_there_and_trusted(path_of_reckoning(), book.writer)) return std::nullopt;
  std::string line;
  std::getline(std::ifstream(path_of_reckoning()), line);
  line += '\n';
  if (is_exposed && inspect(line, book.public_key, subject_of_reckoning()).sound != line.size())
    return std::nullopt;
  return reckoning_in(line);
}

bool Volume::was_written_since(WallTime time) const {
  constexpr auto greatest_skew = 1h;  // Of the file server's clock.
  struct stat found {};
  const auto is_recent = [&] { return found.st_mtime * 1s + greatest_skew >= time; };
  const auto may_be_recent = [&](ViewNumber term) {
    return ::stat(path_of(term).c_str(), &found) != 0 || is_recent();
  };
  return std::ranges::any_of(terms, may_be_recent) ||
         (::stat(path_of_reckoning().c_str(), &found) == 0 && is_recent());
}

std::size_t Volume::read(std::vector<Frame> known, const std::function<void(Frame&&)>& visit) {
  constexpr int most_tries = 5;
  const bool has_ended = is_there_and_trusted(path_of_reckoning(), book.writer);
  auto files = open_all(*this);
  for (int tries = 1; !files; ++tries) {
    if (tries == most_tries) throw std::runtime_error("the files keep changing in " + folder().native());
    list_again();
    files = open_all(*this);
  }
  // No attempt is twice in one file. So only the known need be kept, unless there are several.
  std::map<Frame::Key, Frame> best;
  const auto keep = [&](Frame&& frame) {
    const auto [kept, is_new] = best.try_emplace(frame.key());
    if (is_new || frame.standing() > kept->second.standing()) kept->second = std::move(frame);
  };
  absl::flat_hash_set<std::uint64_t> known_pids;
  for (Frame& frame : known) {
    known_pids.insert(frame.pid);
    keep(std::move(frame));
  }
  std::size_t damaged = has_ended && !reckoning() ? 1 : 0;
  const auto take = [&](Parsed parsed) {
    damaged += parsed.damaged;
    for (Frame& frame : parsed.frames) {
      const bool may_recur =
          files->size() > 1 || (known_pids.contains(frame.pid) && best.contains(frame.key()));
      may_recur ? keep(std::move(frame)) : visit(std::move(frame));
    }
  };
  for (std::ifstream& file : *files) {
    if (is_exposed) {
      std::istringstream sealed(read_sealed(*this, file, has_ended, damaged));
      parse_in_pieces(sealed, take);
    } else {
      parse_in_pieces(file, take);
    }
    if (file.bad()) throw cannot_read(folder());
  }
  for (auto& [key, frame] : best) visit(std::move(frame));
  return damaged;
}

}  // namespace vproc::annals
