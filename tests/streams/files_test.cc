// The real file system.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <filesystem>
#include <fstream>

#include "files/descriptor.h"
#include "files/real_files.h"

namespace vproc {
namespace {

using Opened = std::shared_ptr<File>;

class Files : public testing::Test {
 protected:
  Files() {
    EXPECT_NE(mkdtemp(folder.data()), nullptr);
    chmod(folder.c_str(), 0777);
  }
  ~Files() override { std::filesystem::remove_all(folder); }

  void run_until(const std::function<bool()>& done) {
    const auto guard = boost::asio::make_work_guard(loop);
    loop.restart();
    while (!done()) loop.run_one();
  }

  template <class T, class Start>
  OrErrno<T> await(Start start) {
    std::optional<OrErrno<T>> result;
    start([&](OrErrno<T> value) { result = std::move(value); });
    run_until([&] { return result.has_value(); });
    return *result;
  }

  OrErrno<Opened> open(const std::string& name, int flags, const Job& as) {
    return await<Opened>([&](auto done) { files.open(as, folder + "/" + name, flags, 0600, done); });
  }
  OrErrno<Opened> open(const std::string& name, int flags) { return open(name, flags, me); }
  OrErrno<std::string> read(const Opened& file, Until until = Until::any) {
    return await<std::string>([&](auto done) { file->read(1000, until, done); });
  }

  std::string folder = std::filesystem::temp_directory_path() / "vproc-files-XXXXXX";
  const Job me{.uid = static_cast<Uid>(geteuid()), .gid = getegid()};
  const Job stranger{.uid = Uid{61001}, .gid = 61001, .groups = {61002}};
  boost::asio::io_context loop;
  RealFiles files{loop, RealFiles::Mode::threaded, [](const std::function<void()>& callback) { callback(); }};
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
  EXPECT_EQ(lseek(file->kernel_descriptor(), 0, SEEK_CUR), 4);
  EXPECT_EQ(read(file, Until::newline), "two");
  EXPECT_EQ(read(file, Until::newline), "");
}

TEST_F(Files, AFifoNeverBlocksAThread) {
  ASSERT_EQ(mkfifo((folder + "/p").c_str(), 0600), 0);
  EXPECT_EQ(open("p", O_WRONLY).error(), EAGAIN);
  const Opened reader = *open("p", O_RDONLY);
  EXPECT_TRUE(reader->awaits_writer());
  Opened writer = *open("p", O_WRONLY);
  EXPECT_FALSE(reader->awaits_writer());
  EXPECT_EQ(read(reader).error(), EAGAIN);

  bool ready = false;
  reader->watch(Direction::in, [&] { ready = true; });
  EXPECT_EQ(await<std::size_t>([&](auto done) { writer->write("a\nb", done); }), 3);
  writer.reset();
  run_until([&] { return ready; });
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

TEST_F(Files, NoPathLeadsToTheDaemonsOwnDescriptors) {
  const Opened secret = *open("secret", O_RDWR | O_CREAT);
  std::filesystem::create_symlink("/proc/self/fd/" + std::to_string(secret->kernel_descriptor()),
                                  folder + "/link");
  EXPECT_EQ(open("link", O_RDONLY).error(), ELOOP);
}

TEST_F(Files, AJobCannotUseUpTheDaemonsDescriptors) {
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit few{64, before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  std::vector<OrErrno<Opened>> held{open("f", O_RDWR | O_CREAT)};
  while (held.back()) held.push_back(open("f", O_RDONLY));
  EXPECT_EQ(held.back().error(), ENFILE);
  EXPECT_GE(files::Descriptor(dup(STDERR_FILENO)).fd(), 0);
  setrlimit(RLIMIT_NOFILE, &before);
}

TEST_F(Files, OneUserCannotOpenAnothersFile) {
  ASSERT_TRUE(open("mine", O_WRONLY | O_CREAT));
  EXPECT_EQ(open("mine", O_RDONLY, stranger).error(), EACCES);
  EXPECT_EQ(await<void>([&](auto done) { files.access(stranger, folder + "/mine", R_OK, done); }).error(),
            EACCES);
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
  EXPECT_FALSE(open("theirs", O_RDONLY, {.uid = stranger.uid, .gid = stranger.gid}));
  EXPECT_EQ(geteuid(), 0);
}

}  // namespace
}  // namespace vproc
