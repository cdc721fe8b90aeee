// One job's files in the history's folder, and how they are read. All of this blocks, and throws
// std::runtime_error with a sentence for the user.
//
//   JOB/BEGAN.TERM.jsonl   its ended attempts, as written by the scribe of that term
//   JOB/BEGAN.TERM.needs   its needs that made no attempt, if it had any, in lines of the same form
//   JOB/BEGAN.end          its reckoning
//
// BEGAN is in milliseconds since 1970. A job has files of two terms only while one takes over from another.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "annals/frame.h"
#include "os/own_folder.h"

namespace vproc::annals {

// False if there is no such file or folder. Throws if users could have made or changed it.
bool is_there_and_trusted(const std::filesystem::path& path, Uid writer);

// Whether it is there, and belongs to a user whom no file server takes root for.
bool is_a_users(const std::filesystem::path& path, Uid writer);

// It follows only the farm's own link. `nobody` may replace a folder at any time, so all writing starts from
// this.
OrErrno<os::Fd> open_trusted_folder(const std::filesystem::path& path, Uid writer, int start = AT_FDCWD);

// Removes every job's files, and the folder unless it has others. It never throws.
void remove_book(const history::Shelfmark& book);

struct Volume {
  enum class Part : std::uint8_t { attempts, needs };
  static Part part_for(const Attempt& entry) {
    return entry.kind == Attempt::Kind::attempt ? Part::attempts : Part::needs;
  }

  history::Shelfmark book;
  std::uint32_t job = 0;
  WallTime began{};
  std::set<ViewNumber> terms;  // Those that had files when it was listed.
  bool is_exposed = false;     // The user `nobody` could change them, so only what is sealed counts: seal.h.
  Part part = Part::attempts;

  static std::vector<std::uint32_t> jobs_in(const history::Shelfmark& book);
  // Of each job that has had this number.
  static std::map<WallTime, Volume> list(const history::Shelfmark& book, std::uint32_t job,
                                         Part part = Part::attempts);
  void list_again();
  Volume of_needs() const;  // The same job's other part, newly listed.

  std::filesystem::path folder() const;
  OrErrno<os::Fd> open_folder() const;
  std::filesystem::path path_of(ViewNumber term) const;
  std::filesystem::path path_of_reckoning() const;
  // What the seals vouch for.
  std::string subject() const;
  std::string subject_of_attempts() const { return subject() + (part == Part::needs ? " needs" : ""); }
  std::string subject_of_reckoning() const { return subject() + " end"; }

  std::optional<history::Reckoning> reckoning() const;
  bool was_written_since(WallTime time) const;
  // Shows `visit` each attempt once, whether it is in the files or among those that are `known`. Gives the
  // number of lines that are damaged or forged.
  std::size_t read(std::vector<Frame> known, const std::function<void(Frame&&)>& visit);
};

}  // namespace vproc::annals
