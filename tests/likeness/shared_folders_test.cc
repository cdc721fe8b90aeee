#include "likeness/shared_folders.h"

#include <gmock/gmock.h>

namespace vproc::likeness {
namespace {

using mounts::FolderSighting;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

const std::vector<mounts::Mount> all{{.path = "/", .type = "ext4"},
                                     {.path = "/shows", .type = "nfs4"},
                                     {.path = "/shows/a", .type = "nfs4"},
                                     {.path = "/home", .type = "autofs"},
                                     {.path = "/home/ann", .type = "nfs4"},
                                     {.path = "/efi", .type = "autofs"},
                                     {.path = "/media/x", .type = "fuse.sshfs"},
                                     {.path = "/run/x", .type = "nfs4"},
                                     {.path = "/tools", .type = "fuse.cvmfs"},
                                     {.path = "/covered", .type = "nfs4"},
                                     {.path = "/covered", .type = "tmpfs"}};

std::set<std::string> undeclared(const FolderSettings& settings, const std::set<std::string>& folders) {
  return undeclared_mounts(all, {.unchanging = {"/tools"}}, ties::Places::of_farm(), settings, folders);
}

std::optional<std::string> objection(std::string_view declared, const OrErrno<FolderSighting>& seen) {
  return objection_to_folder("/shows", SharedFolder::parse(declared).value(), seen);
}

TEST(SharedFolders, OnlyMountsThatJobsMayShareMustBeDeclared) {
  EXPECT_THAT(undeclared({}, {}), ElementsAre("/home", "/shows", "/shows/a", "/tools"));
}

TEST(SharedFolders, AFolderSpeaksForItsOwnMountAndForNoneAboveOrBelow) {
  EXPECT_THAT(undeclared({}, {"/shows/scratch"}), ElementsAre("/home", "/shows/a", "/tools"));
  EXPECT_THAT(undeclared({}, {"/shows/a"}), ElementsAre("/home", "/shows", "/tools"));
}

TEST(SharedFolders, AnAutomountedFolderSpeaksForItsAutomounter) {
  EXPECT_THAT(undeclared({}, {"/home/bob"}), ElementsAre("/shows", "/shows/a", "/tools"));
}

TEST(SharedFolders, MountsAreIgnoredByPathOrType) {
  EXPECT_THAT(undeclared({{"/shows", "ignored"}, {"fuse", "ignored"}}, {}), ElementsAre("/home"));
}

TEST(SharedFolders, OnlyWhatTheCommandWritesIsASetting) {
  for (const char* text : {"ignored", "automounter tag=gpu", "marker 0af3", "marker 0af3 origin=5b served",
                           "inode 2 served tag=gpu", "marker 0af3 served counted tag=gpu", "ignored counted"})
    EXPECT_EQ(SharedFolder::parse(text).value().text(), text);
  for (const char* text : {"", "marker", "marker served", "inode 2 tag=", "inode 2 served more", "shared"})
    EXPECT_FALSE(SharedFolder::parse(text)) << text;
  EXPECT_TRUE(objection_to_folder_setting("shows", "marker 0af3"));
  EXPECT_TRUE(objection_to_folder_setting("/" + std::string(255, 'a'), "marker 0af3"));
  EXPECT_FALSE(objection_to_folder_setting("fuse.sshfs", "ignored"));
}

TEST(SharedFolders, AFolderIsKnownByItsMarker) {
  EXPECT_FALSE(objection("marker 0af3 served", FolderSighting{.marker = "0af3", .is_served = true}));
  EXPECT_THAT(objection("marker 0af3 served", FolderSighting{.marker = "77", .is_served = true}),
              Optional(HasSubstr("lacks the shared folder /shows")));
  EXPECT_THAT(objection("marker 0af3", tl::unexpected(ENOENT)), Optional(HasSubstr("No such file")));
}

TEST(SharedFolders, ItsOriginStandsInForAMarker) {
  const char* declared = "marker 0af3 origin=5b served";
  EXPECT_FALSE(objection(declared, FolderSighting{.origin = "5b", .is_served = true}));
  EXPECT_FALSE(objection(declared, FolderSighting{.marker = "0af3", .origin = "6c", .is_served = true}));
  EXPECT_TRUE(objection(declared, FolderSighting{.origin = "6c", .is_served = true}));
  EXPECT_TRUE(objection("marker 0af3", FolderSighting{}));
}

TEST(SharedFolders, AFileServerTakesNoWork) {
  EXPECT_THAT(objection("marker 0af3 served", FolderSighting{.marker = "0af3"}),
              Optional(HasSubstr("a file server takes none")));
}

TEST(SharedFolders, AReadOnlyFolderIsKnownByItsInodeOnAFileServer) {
  EXPECT_FALSE(objection("inode 2 served", FolderSighting{.inode = 2, .is_served = true}));
  EXPECT_TRUE(objection("inode 2 served", FolderSighting{.inode = 2}));
  EXPECT_TRUE(objection("inode 2 served", FolderSighting{.inode = 9, .is_served = true}));
}

TEST(SharedFolders, AFolderIsBareWithoutItsOwnMountOrAnAutomounter) {
  const mounts::Declarations declared{.shared = {{"/shows/a/shot", "/shows/a"},
                                                 {"/shows/b", "/shows/b"},
                                                 {"/home/bob", "/home/bob"},
                                                 {"/plates", "/plates"}}};
  EXPECT_THAT(mounts::bare_folders(declared.shared, all), ElementsAre("/plates", "/shows/b"));
}

TEST(SharedFolders, AllWorkersHaveOneTmp) {
  const std::string alpha = tmp_of_machine("alpha");
  EXPECT_FALSE(objection_to_tmp({}, ""));
  EXPECT_FALSE(objection_to_tmp({{tmp_key, alpha}}, alpha));
  EXPECT_TRUE(objection_to_tmp({{tmp_key, alpha}}, tmp_of_machine("beta")));
  EXPECT_TRUE(objection_to_tmp({{tmp_key, alpha}}, "/scratch"));
  EXPECT_TRUE(objection_to_tmp({{tmp_key, "/scratch"}}, ""));
  EXPECT_THAT(objection_to_tmp({}, "/scratch"), Optional(HasSubstr("run `vp cluster mark`")));
}

}  // namespace
}  // namespace vproc::likeness
