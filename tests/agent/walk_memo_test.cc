#include "files/walk_memo.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <tuple>

#include "os/fd.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;

auto facts_of(const Reached& end) {
  return std::tuple(end.path, end.type, end.inode, end.own_way, end.own_steps, end.has_more_names,
                    end.ends_on_own_disk, end.is_prompt, end.is_cached);
}

class WalkMemoTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(top_.data()), nullptr);
    folder_ = os::Fd(open(top_.c_str(), O_PATH | O_CLOEXEC));
  }
  void TearDown() override { fs::remove_all(top_); }

  void expect_as_walked(const std::string& path) {
    for (const std::string& given : {"./" + path, path, top_ + '/' + path}) {
      for (const bool follows : {false, true}) {
        const Route route{
            .path = given, .follows_last = follows, .thread = getpid(), .folder = folder_.get()};
        const OrErrno<Reached> walked = walk(shared_, route), recalled = memo_.walk(shared_, route);
        if (!recalled && recalled.error() == EAGAIN) continue;  // The caller then walks.
        ASSERT_EQ(recalled.map(facts_of), walked.map(facts_of)) << given << ' ' << follows;
      }
    }
  }

  std::string top_ = fs::canonical(testing::TempDir()) / "walk-XXXXXX";
  os::Fd folder_;
  SharedPaths shared_{{}, "", {}, [](const std::string&) {}};
  WalkMemo memo_;
};

TEST_F(WalkMemoTest, FollowsALinkThatAnOutsiderHasJustChanged) {
  fs::create_directory(top_ + "/old");
  fs::create_directories(top_ + "/new/more");
  for (const char* file : {"/old/file", "/new/file", "/new/added", "/new/more/file"})
    std::ofstream(top_ + file) << "text";
  for (const char* version : {"old", "new", "old"}) {
    fs::remove(top_ + "/current");
    fs::create_symlink(version, top_ + "/current");
    for (const char* path : {"current/file", "current/added", "current/more/file", "current/none/file"})
      expect_as_walked(path);
  }
}

TEST_F(WalkMemoTest, GivesWhatAWalkDoesForEveryMixOfNames) {
  for (const fs::path folder : {top_, top_ + "/folder", top_ + "/folder/folder"}) {
    fs::create_directory(folder / "folder");
    std::ofstream(folder / "file") << "text";
    fs::create_symlink("file", folder / "link");
    fs::create_symlink("link", folder / "chain");
    fs::create_symlink("folder", folder / "door");
    fs::create_symlink("missing", folder / "dangling");
    fs::create_symlink("loop", folder / "loop");
    fs::create_symlink(top_ + "/folder", folder / "far");
  }
  const std::vector<std::string> names{"folder",   "file", "missing", "link", "chain", "door",
                                       "dangling", "loop", "far",     ".",    ".."};
  for (const fs::path first : names) {
    expect_as_walked(first);
    for (const std::string& second : names) {
      expect_as_walked(first / second);
      expect_as_walked(first.native() + "//" + second);
      for (const std::string& third : names) expect_as_walked(first / second / third);
    }
  }
}

TEST_F(WalkMemoTest, SeesAMissingFolderMadeWithinAnEpoch) {
  expect_as_walked("new/inner/file");
  fs::create_directory(top_ + "/new");
  expect_as_walked("new/inner/file");
  fs::create_directory(top_ + "/new/inner");
  std::ofstream(top_ + "/new/inner/file") << "text";
  expect_as_walked("new/inner/file");
}

}  // namespace
}  // namespace vproc::files
