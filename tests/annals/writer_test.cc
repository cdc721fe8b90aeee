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
    book = {top / "history", Uid{geteuid()}, public_key_of(secret)};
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

  static constexpr SealKey secret{1};
  fs::path top;
  history::Shelfmark book;
};

TEST_F(Annals, ARepeatIsDroppedInOneTermAndAcrossTwo) {
  Writer first(book, secret), second(book, secret);
  first.write(1, page({ended(1)}));
  first.write(1, page({ended(1), ended(2)}));
  second.write(2, page({ended(2), ended(3)}));
  second.write(2, page({ended(1)}));
  EXPECT_EQ(lines(), "1:0 2:0 3:0 ");
}

TEST_F(Annals, AScribeThatHasBeenReplacedIsNotToldThatItHasWritten) {
  Writer first(book, secret), second(book, secret);
  first.write(1, page({ended(1)}));
  second.write(2, page({ended(2)}));
  EXPECT_THROW(first.write(1, page({ended(2), ended(3)})), std::runtime_error);
  EXPECT_EQ(lines(), "1:0 2:0 ");

  std::ofstream(volume().path_of(3)).close();  // The third has made its file, and may have read the second's.
  EXPECT_THROW(second.write(2, page({ended(4)})), std::runtime_error);
}

TEST_F(Annals, AnAttemptInTwoTermsFilesIsReadOnceAndTidiedAway) {
  Writer writer(book, secret);
  writer.write(2, page({ended(1)}));
  fs::copy(volume().path_of(2), volume().path_of(1));
  int count = 0;
  volume().read({}, [&](const Frame&) { ++count; });
  EXPECT_EQ(count, 1);
  writer.write(2, page({}));
  EXPECT_EQ(lines(), "1:0 ");
}

TEST_F(Annals, ATrueEndReplacesAPresumedOneAndNeverTheReverse) {
  Writer writer(book, secret);
  writer.write(1, page({ended(1, Status::node_failure()), ended(2)}));
  writer.write(1, page({ended(3), ended(1), ended(2, Status::node_failure())}));
  EXPECT_EQ(lines(), "1:0 2:0 3:0 ");
}

TEST_F(Annals, ALossThatTheParentWasToldOfReplacesASuccessAndOutlastsItsScribe) {
  Attempt lost = ended(1, Status::node_failure());
  lost.is_written_off = true;
  lost.started = 4s;  // Its parent's node knows only when it was sent.
  Writer first(book, secret);
  first.write(1, page({ended(1), ended(2)}));
  first.write(1, page({lost}));
  EXPECT_EQ(lines(), "1:137 2:0 ");
  Writer(book, secret).write(2, page({ended(1)}));
  EXPECT_EQ(lines(), "1:137 2:0 ");
}

TEST_F(Annals, ATornLastLineIsNoDamageAndIsWrittenAgain) {
  Writer(book, secret).write(1, page({ended(1), ended(2)}));
  fs::resize_file(volume().path_of(1), fs::file_size(volume().path_of(1)) - 9);
  EXPECT_EQ(volume().read({}, [](const Frame& frame) { EXPECT_EQ(frame.pid, 1U); }), 0U);
  Writer(book, secret).write(1, page({ended(2)}));
  EXPECT_EQ(lines(), "1:0 2:0 ");
  std::ofstream(volume().path_of(1), std::ios::app)
      << "{\"pid\":\"x\"}\n[]\n{\"pid\":3,\"later\":{\"pid\":[]}}\n";
  EXPECT_EQ(volume().read({}, [](const Frame&) {}), 2U);
}

TEST_F(Annals, AUsersTextStaysInItsOwnField) {
  Attempt attempt = ended(1);
  attempt.need.name = "\"}\n{\"pid\":9,\"status\":0}\n";
  attempt.command = "caf\xe9";
  Writer(book, secret).write(1, page({attempt}));
  EXPECT_EQ(lines(), "1:0 ");
  volume().read({}, [&](const Frame& frame) { EXPECT_EQ(frame.name, attempt.need.name); });
}

TEST_F(Annals, AClientIsGivenAJobsFilesInPiecesAndNoOtherFile) {
  std::vector<Attempt> many;
  for (std::uint32_t pid = 1; pid <= 3000; ++pid) many.push_back(ended(pid));
  Writer(book, secret).write(4, page(many));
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
  Writer(book, secret).write(1, page({ended(1)}));
  fs::permissions(volume().path_of(1), fs::perms::others_write, fs::perm_options::add);
  EXPECT_THROW(volume().read({}, [](const Frame&) {}), std::runtime_error);
  fs::permissions(book.folder, fs::perms::all);
  EXPECT_THROW(Writer(book, secret).write(1, {{JobId{8, 1}}}), std::runtime_error);
}

class ExposedAnnals : public Annals {
 protected:
  ExposedAnnals() {
    book.is_exposed = true;
    writer.emplace(book, secret);
    for (const std::uint32_t pid : {1, 2, 3}) writer->write(1, page({ended(pid)}));
    std::ifstream file(volume().path_of(1));
    for (std::string each; std::getline(file, each);) line.push_back(each + '\n');
  }

  void end_job() {
    history::Page last = page({});
    last.reckoning.emplace();
    writer->write(1, last);
  }
  // The PIDs that a reader is given, and how many lines it is told are damaged.
  static std::string believed(Volume volume) {
    std::string pids;
    const std::size_t damaged =
        volume.read({}, [&](const Frame& frame) { pids += std::to_string(frame.pid); });
    return pids + "/" + std::to_string(damaged);
  }
  std::string believed_of(const std::string& text) const {
    std::ofstream(volume().path_of(1)) << text;
    return believed(volume());
  }

  const std::string forged = Frame::of(page({}).job, "", ended(9)).line();
  std::optional<Writer> writer;
  std::vector<std::string> line;
};

TEST_F(ExposedAnnals, NoLineThatIsAddedChangedRepeatedOrOutOfPlaceIsBelieved) {
  end_job();
  std::string changed = line[1];
  changed.replace(changed.find("\"cores\":0"), 9, "\"cores\":9");
  EXPECT_EQ(believed_of(line[0] + line[1] + line[2]), "123/0");
  EXPECT_EQ(believed_of(line[0] + line[1] + line[2] + forged), "123/1");
  EXPECT_EQ(believed_of(line[0] + line[1] + line[2] + line[2]), "123/1");
  EXPECT_EQ(believed_of(line[0] + changed + line[2]), "1/2");
  EXPECT_EQ(believed_of(line[0] + line[2]), "1/1");
  EXPECT_EQ(believed_of(forged + line[0]), "/2");
  EXPECT_EQ(believed_of(line[0]), "1/0");
  EXPECT_EQ(volume().reckoning().value().attempts, 3U);
}

TEST_F(ExposedAnnals, ASealHoldsForOneJobOfOneFarm) {
  end_job();
  fs::copy(volume().folder(), fs::path(book.folder) / "8");
  EXPECT_EQ(believed(Volume::list(book, 8).at(1s)), "/4");
  book.public_key = public_key_of({2});
  EXPECT_EQ(believed(volume()), "/4");
  EXPECT_FALSE(volume().reckoning());
}

TEST_F(ExposedAnnals, NoScribeSealsWhatAnotherHasAdded) {
  std::ofstream(volume().path_of(1), std::ios::app) << forged;
  EXPECT_EQ(believed(volume()), "123/0");  // It might be the start of a write.
  writer->write(1, page({ended(4)}));
  EXPECT_EQ(believed(volume()), "1234/0");
  std::ofstream(volume().path_of(1), std::ios::app) << forged;
  Writer(book, secret).write(2, page({ended(5)}));
  EXPECT_EQ(believed(volume()), "12345/0");
}

}  // namespace
}  // namespace vproc::annals
