// The real file system, through real agents.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "agent/fixture.h"
#include "files/descriptor.h"
#include "files/real_files.h"

namespace vproc::testing_agents {
namespace {

using Opened = std::shared_ptr<File>;

class Files : public AgentTest {
 protected:
  Files() : AgentTest({.agents = 4, .files = 100}) {}

  OrErrno<Opened> open(const std::string& name, int flags, const Job& as) {
    return await<Opened>([&](auto done) { files.open(as, folder + "/" + name, flags, 0600, done); });
  }
  OrErrno<Opened> open(const std::string& name, int flags) { return open(name, flags, me); }
  OrErrno<std::string> read(const Opened& file, Until until = Until::any) {
    return await<std::string>([&](auto done) { file->read(1000, until, done); });
  }

  RealFiles files{loop, at_once, agents};
};

TEST_F(Files, CallsOnOneFileTakeEffectInOrder) {
  const Opened file = *open("f", O_RDWR | O_CREAT);
  std::string wanted;
  for (int n = 0; n < 200; ++n) {
    wanted += std::to_string(n);
    file->write(std::to_string(n), [](auto) {});
  }
  file->seek(0, SEEK_SET, [](auto) {});
  EXPECT_EQ(read(file), wanted);
}

TEST_F(Files, ReadingALineLeavesTheKernelsOffsetAfterIt) {
  std::ofstream(folder + "/f") << "one\ntwo";
  const Opened file = *open("f", O_RDONLY);
  EXPECT_EQ(read(file, Until::newline), "one\n");
  EXPECT_EQ(await<std::uint64_t>([&](auto done) { file->seek(0, SEEK_CUR, done); }), 4);
  EXPECT_EQ(read(file, Until::newline), "two");
  EXPECT_EQ(read(file, Until::newline), "");
}

TEST_F(Files, AFifoNeverBlocksAThread) {
  ASSERT_EQ(mkfifo((folder + "/p").c_str(), 0600), 0);
  EXPECT_EQ(open("p", O_WRONLY).error(), EAGAIN);
  const Opened reader = *open("p", O_RDONLY);
  EXPECT_EQ(await<void>([&](auto done) { reader->check_writer(done); }).error(), EAGAIN);
  Opened writer = *open("p", O_WRONLY);
  EXPECT_TRUE(await<void>([&](auto done) { reader->check_writer(done); }));
  EXPECT_EQ(read(reader).error(), EAGAIN);

  bool ready = false;
  reader->watch(Direction::in, [&] { ready = true; });
  EXPECT_EQ(await<std::size_t>([&](auto done) { writer->write("a\nb", done); }), 3);
  writer.reset();
  ASSERT_TRUE(run_until([&] { return ready; }));
  EXPECT_EQ(read(reader, Until::newline), "a\n");
  EXPECT_EQ(read(reader), "b");
  EXPECT_EQ(read(reader), "");
}

TEST_F(Files, ASharedPipeIsNeitherBlockedOnNorMadeNonBlocking) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  files::Descriptor in(ends[0]), out(ends[1]);
  EXPECT_EQ(in.read(1).error(), EAGAIN);
  const auto waiting = files::watch(loop, in.fd(), Direction::in, [] {});
  while (out.write(std::string(10'000, 'x'))) {
  }
  EXPECT_EQ((fcntl(in.fd(), F_GETFL) | fcntl(out.fd(), F_GETFL)) & O_NONBLOCK, 0);
}

TEST_F(Files, NoPathLeadsToTheAgentsOwnDescriptors) {
  const Opened secret = *open("secret", O_RDWR | O_CREAT);
  std::filesystem::create_symlink("/proc/self/fd/" + std::to_string(secret->kernel_descriptor()),
                                  folder + "/link");
  EXPECT_EQ(open("link", O_RDONLY).error(), ELOOP);
}

TEST_F(Files, AUsersFilesAreLimitedAndTakeNoDescriptorOfTheDaemons) {
  std::vector<OrErrno<Opened>> held{open("f", O_RDWR | O_CREAT)};
  const auto descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const auto before = descriptors();
  while (held.back()) held.push_back(open("f", O_RDONLY));
  EXPECT_EQ(held.size(), 101);
  EXPECT_EQ(held.back().error(), EMFILE);
  EXPECT_LE(descriptors(), before);
  EXPECT_EQ(open("f", O_RDONLY, my_job(3)).error(), EMFILE);
  held.clear();
  EXPECT_TRUE(run_until([&] { return open("f", O_RDONLY).has_value(); }));
}

TEST_F(Files, AJobWaitsForAnAgentWhileItsUserHasTooMany) {
  ASSERT_EQ(mkfifo((folder + "/p").c_str(), 0600), 0);
  std::vector<Opened> held;
  for (std::uint32_t job = 10; job < 15; ++job) held.push_back(*open("p", O_RDWR, my_job(job)));
  std::optional<OrErrno<Opened>> late;
  files.open(me, folder + "/p", O_RDWR, 0, [&](OrErrno<Opened> file) { late = std::move(file); });
  EXPECT_FALSE(is_no_answer(open("missing", O_RDONLY, stranger).error()));
  EXPECT_EQ(agents.find(me.id), nullptr);
  EXPECT_FALSE(late);
  held.pop_back();
  ASSERT_TRUE(run_until([&] { return late.has_value(); }));
  EXPECT_TRUE(*late);
}

TEST_F(Files, IdleFilesMakeWayForOtherJobsAndGoOnWhereTheyWere) {
  std::ofstream(folder + "/f") << "one\ntwo\n";
  std::vector<Opened> held;
  for (std::uint32_t job = 10; job < 40; ++job) {
    held.push_back(*open("f", O_RDONLY, my_job(job)));
    EXPECT_EQ(read(held.back(), Until::newline), "one\n");
  }
  EXPECT_EQ(agents.find(my_job(10).id), nullptr);
  for (const Opened& file : held) EXPECT_EQ(read(file), "two\n");
}

TEST_F(Files, AShelvedFileIsNotMistakenForAnotherOfItsName) {
  std::string lost;
  files.shelf_hooks().lost = [&](JobId, const std::string& path) { lost = path; };
  const Opened first = *open("f", O_RDWR | O_CREAT);
  std::vector<Opened> held;
  for (std::uint32_t job = 10; job < 20; ++job) held.push_back(*open("g", O_RDWR | O_CREAT, my_job(job)));
  ASSERT_EQ(first->kernel_descriptor(), -1);
  std::filesystem::rename(folder + "/g", folder + "/f");
  EXPECT_EQ(read(first).error(), EIO);
  EXPECT_EQ(lost, folder + "/f");
}

TEST_F(Files, LockedRemovedAndLentFilesAreNotShelved) {
  const Opened locked = *open("locked", O_RDWR | O_CREAT, my_job(7));
  ASSERT_TRUE(await<void>([&](auto done) { locked->lock(LOCK_EX, done); }));
  const Opened removed = *open("removed", O_RDWR | O_CREAT, my_job(8));
  std::filesystem::remove(folder + "/removed");
  const auto permit = agents.permits().take(my_job(9));
  const Opened lent = *open("lent", O_RDWR | O_CREAT, my_job(9));
  ASSERT_TRUE(lent->prepare_for_program());
  std::vector<Opened> held;
  for (std::uint32_t job = 10; job < 20; ++job) held.push_back(*open("g", O_RDWR | O_CREAT, my_job(job)));
  for (const Opened& file : {locked, removed, lent}) EXPECT_GE(file->kernel_descriptor(), 0);
  EXPECT_FALSE(held.front()->prepare_for_program());
  ASSERT_TRUE(run_until([&] { return held.front()->prepare_for_program(); }));
  EXPECT_GE(held.front()->kernel_descriptor(), 0);
}

TEST_F(Files, EachProcessMayHaveAFewFilesBeyondItsUsersDescriptors) {
  files.shelf_hooks().processes_of = [](Uid) { return 100; };
  std::vector<OrErrno<Opened>> held;
  for (int n = 0; n <= 500; ++n) {
    files.open(me, fmt::format("{}/{}", folder, n), O_WRONLY | O_CREAT, 0600,
               [&](OrErrno<Opened> file) { held.push_back(std::move(file)); });
  }
  ASSERT_TRUE(run_until([&] { return held.size() == 501; }));
  EXPECT_EQ(std::erase(held, tl::unexpected(EMFILE)), 1);
  EXPECT_LE(std::ranges::count_if(held, [](const auto& file) { return (*file)->kernel_descriptor() >= 0; }),
            100);
  for (const OrErrno<Opened>& file : held)
    EXPECT_EQ(await<std::size_t>([&](auto done) { (*file)->write("log", done); }), 3);
  for (int n = 0; n < 500; ++n) EXPECT_EQ(std::filesystem::file_size(fmt::format("{}/{}", folder, n)), 3);
}

TEST_F(Files, AgentsCannotUseUpTheDaemonsDescriptors) {
  ASSERT_TRUE(open("f", O_RDWR | O_CREAT));
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit few{64, before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  std::vector<std::shared_ptr<agent::AgentLink>> held{*agents.of(me)};
  for (std::uint32_t user = 61001; agents.find(held.back()->job().id) != nullptr; ++user)
    held.push_back(*agents.of({.id = {user, 1}, .uid = Uid{user}}));
  EXPECT_GE(files::Descriptor(dup(STDERR_FILENO)).fd(), 0);
  held.erase(held.begin(), held.end() - 1);
  EXPECT_TRUE(run_until([&] { return agents.find(held.back()->job().id) != nullptr; }));
  setrlimit(RLIMIT_NOFILE, &before);
}

TEST_F(Files, AClosedFilesLockIsFreeForTheNextCall) {
  const Opened other = *open("f", O_RDWR | O_CREAT);
  const auto lock = [&](const Opened& file, int how) {
    return await<void>([&](auto done) { file->lock(how, done); });
  };
  for (int round = 0; round < 200; ++round) {
    ASSERT_TRUE(lock(*open("f", O_RDWR), LOCK_EX));
    ASSERT_TRUE(lock(other, LOCK_EX));
    ASSERT_TRUE(lock(other, LOCK_UN));
  }
}

TEST_F(Files, AnAbandonedOpenLeavesNothingOpen) {
  ASSERT_EQ(mkfifo((folder + "/p").c_str(), 0600), 0);
  auto call =
      files.abandonable([&] { files.open(me, folder + "/p", O_RDONLY, 0, [](auto) { ADD_FAILURE(); }); });
  const auto has_reader = [&] {
    return os::Fd(::open((folder + "/p").c_str(), O_WRONLY | O_NONBLOCK)).get() >= 0;
  };
  loop.poll();
  while (!has_reader()) usleep(1000);
  call.reset();
  const Opened keeps_agent = *open("f", O_RDWR | O_CREAT);
  EXPECT_TRUE(run_until([&] { return !has_reader(); }));
}

TEST_F(Files, AFileLargerThanAMessageIsLoadedWhole) {
  const std::string text(agent::largest_message + 12345, 'x');
  std::ofstream(folder + "/f") << text;
  EXPECT_TRUE(await<std::string>([&](auto done) { files.load(me, folder + "/f", 1 << 30, done); }) == text);
}

TEST_F(Files, ABurstOfWritesIsNoOffenceOfTheAgents) {
  const Opened file = *open("f", O_WRONLY | O_CREAT);
  int written = 0;
  for (int n = 0; n < 1500; ++n)
    file->write(std::string(1 << 16, 'x'), [&](auto count) { written += count == 1 << 16; });
  EXPECT_TRUE(run_until([&] { return written == 1500; }));
}

TEST_F(Files, OneUserCannotOpenAnothersFile) {
  ASSERT_TRUE(open("mine", O_WRONLY | O_CREAT));
  const int refusal = geteuid() == 0 ? EACCES : wrong_user;
  EXPECT_EQ(open("mine", O_RDONLY, stranger).error(), refusal);
  EXPECT_EQ(await<void>([&](auto done) { files.access(stranger, folder + "/mine", R_OK, done); }).error(),
            refusal);
  EXPECT_TRUE(open("mine", O_RDONLY));
}

TEST_F(Files, RootActsWithEachJobsUserAndGroups) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  ASSERT_TRUE(open("theirs", O_WRONLY | O_CREAT, stranger));
  const auto status = await<FileStatus>([&](auto done) { files.stat(me, folder + "/theirs", true, done); });
  EXPECT_EQ(std::pair(status->uid, status->gid), std::pair(61001U, 61001U));

  ASSERT_EQ(chown((folder + "/theirs").c_str(), 0, 61002), 0);
  chmod((folder + "/theirs").c_str(), 0640);
  EXPECT_TRUE(open("theirs", O_RDONLY, stranger));
  EXPECT_FALSE(open("theirs", O_RDONLY, {.id = {3, 1}, .uid = stranger.uid, .gid = stranger.gid}));
  EXPECT_EQ(geteuid(), 0);
}

}  // namespace
}  // namespace vproc::testing_agents
