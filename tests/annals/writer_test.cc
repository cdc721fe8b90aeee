// The history's files, through changes of scribe, repeats, torn writes and meddling.
#include "annals/writer.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "annals/excerpt.h"

namespace vproc::annals {
namespace {

namespace fs = std::filesystem;

class Annals : public testing::Test {
 protected:
  Annals() {
    umask(022);
    std::string name = testing::TempDir() + "annals-XXXXXX";
    top = mkdtemp(name.data());
    book = {top / "history", Uid{geteuid()}};
  }
  ~Annals() override { fs::remove_all(top); }

  static Attempt ended(std::uint32_t pid, Status status = Status::exited(0)) {
    return {.pid = pid,
            .command = "render",
            .started = 5s,
            .status = status,
            .is_presumed = status == Status::node_failure()};
  }
  static history::Page page(std::vector<Attempt> attempts) {
    return {{JobId{7, 1}, 1s}, std::move(attempts)};
  }
  Volume volume() const { return Volume::list(book, 7).at(1s); }
  // As another tool would find them.
  std::string lines() const {
    std::multiset<std::pair<std::uint64_t, std::uint64_t>> found;
    for (const ViewNumber term : volume().terms) {
      std::ifstream file(volume().path_of(term));
      for (std::string line; std::getline(file, line);)
        found.emplace(Frame::parse(line).value().pid, *Frame::parse(line)->status);
    }
    std::string text;
    for (const auto& [pid, status] : found) text += std::to_string(pid) + ":" + std::to_string(status) + " ";
    return text;
  }

  fs::path top;
  history::Shelfmark book;
};

TEST_F(Annals, ARepeatIsDroppedInOneTermAndAcrossTwo) {
  Writer first(book), second(book);
  first.write(1, page({ended(1)}));
  first.write(1, page({ended(1), ended(2)}));
  second.write(2, page({ended(2), ended(3)}));
  second.write(2, page({ended(1)}));
  EXPECT_EQ(lines(), "1:0 2:0 3:0 ");
}

TEST_F(Annals, AScribeThatHasBeenReplacedIsNotToldThatItHasWritten) {
  Writer first(book), second(book);
  first.write(1, page({ended(1)}));
  second.write(2, page({ended(2)}));
  EXPECT_THROW(first.write(1, page({ended(2), ended(3)})), std::runtime_error);
  EXPECT_EQ(lines(), "1:0 2:0 ");

  std::ofstream(volume().path_of(3)).close();  // The third has made its file, and may have read the second's.
  EXPECT_THROW(second.write(2, page({ended(4)})), std::runtime_error);
}

TEST_F(Annals, AnAttemptInTwoTermsFilesIsReadOnceAndTidiedAway) {
  Writer writer(book);
  writer.write(2, page({ended(1)}));
  fs::copy(volume().path_of(2), volume().path_of(1));
  int count = 0;
  volume().read({}, [&](const Frame&) { ++count; });
  EXPECT_EQ(count, 1);
  writer.write(2, page({}));
  EXPECT_EQ(lines(), "1:0 ");
}

TEST_F(Annals, ATrueEndReplacesAPresumedOneAndNeverTheReverse) {
  Writer writer(book);
  writer.write(1, page({ended(1, Status::node_failure()), ended(2)}));
  writer.write(1, page({ended(3), ended(1), ended(2, Status::node_failure())}));
  EXPECT_EQ(lines(), "1:0 2:0 3:0 ");
}

TEST_F(Annals, ATornLastLineIsNoDamageAndIsWrittenAgain) {
  Writer(book).write(1, page({ended(1), ended(2)}));
  fs::resize_file(volume().path_of(1), fs::file_size(volume().path_of(1)) - 9);
  EXPECT_EQ(volume().read({}, [](const Frame& frame) { EXPECT_EQ(frame.pid, 1U); }), 0U);
  Writer(book).write(1, page({ended(2)}));
  EXPECT_EQ(lines(), "1:0 2:0 ");
  std::ofstream(volume().path_of(1), std::ios::app)
      << "{\"pid\":\"x\"}\n[]\n{\"pid\":3,\"later\":{\"pid\":[]}}\n";
  EXPECT_EQ(volume().read({}, [](const Frame&) {}), 2U);
}

TEST_F(Annals, AUsersTextStaysInItsOwnField) {
  Attempt attempt = ended(1);
  attempt.need.name = "\"}\n{\"pid\":9,\"status\":0}\n";
  attempt.command = "caf\xe9";
  Writer(book).write(1, page({attempt}));
  EXPECT_EQ(lines(), "1:0 ");
  volume().read({}, [&](const Frame& frame) { EXPECT_EQ(frame.name, attempt.need.name); });
}

TEST_F(Annals, AClientIsGivenAJobsFilesInPiecesAndNoOtherFile) {
  std::vector<Attempt> many;
  for (std::uint32_t pid = 1; pid <= 3000; ++pid) many.push_back(ended(pid));
  Writer(book).write(4, page(many));
  ASSERT_EQ(read_excerpt(book, {}), "7/1000.4.jsonl\n");
  const std::size_t first = read_excerpt(book, {7, {}, "7/1000.4.jsonl"}).size();
  EXPECT_EQ(first, history::Excerpt::longest);
  EXPECT_EQ(first + read_excerpt(book, {7, {}, "7/1000.4.jsonl", first}).size(),
            fs::file_size(volume().path_of(4)));
  std::ofstream(top / "secret") << "x";
  for (const std::string& name : {std::string("7/../../secret"), (top / "secret").native()})
    EXPECT_THROW(read_excerpt(book, {7, {}, name}), std::runtime_error);
}

TEST_F(Annals, WhatUsersCouldHaveChangedIsNeitherWrittenNorRead) {
  Writer(book).write(1, page({ended(1)}));
  fs::permissions(volume().path_of(1), fs::perms::others_write, fs::perm_options::add);
  EXPECT_THROW(volume().read({}, [](const Frame&) {}), std::runtime_error);
  fs::permissions(book.folder, fs::perms::all);
  EXPECT_THROW(Writer(book).write(1, {{JobId{8, 1}}}), std::runtime_error);
}

}  // namespace
}  // namespace vproc::annals
