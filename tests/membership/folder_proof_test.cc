#include <gtest/gtest.h>

#include "membership/charter.h"

namespace vproc::membership {
namespace {

class FolderProofs : public testing::Test {
 protected:
  FolderProof declare(const std::string& folder, const std::string& text = "automounter") {
    charter.set(std::string(folder_prefix) + folder, text);
    return proof_with({});
  }
  FolderProof proof_with(const std::set<std::string>& tags) const {
    return proof_of(folder_settings_in(charter.settings, &Setting::value), tags);
  }
  void join(FolderProof proof, bool takes_work = true) {
    charter.admit({.node = node, .takes_work = takes_work, .machine = "render7"}, 0, 1s);
    charter.heed(node, proof, /*is_joining=*/true);
  }
  const Member& member() const { return charter.nodes.at(node).member; }

  const NodeId node{7};
  Charter charter;
};

TEST_F(FolderProofs, ANodeBeginsToWorkOnlyByThePresentSettings) {
  const FolderProof earlier = declare("/home"), present = declare("/shows");
  join(earlier);
  EXPECT_FALSE(member().takes_work);
  EXPECT_TRUE(member().is_meant_to_work());
  EXPECT_FALSE(charter.heed(node, earlier));
  EXPECT_TRUE(charter.heed(node, present));
  EXPECT_TRUE(member().takes_work);
}

TEST_F(FolderProofs, AWorkerGoesOnUntilItLacksAFolder) {
  const FolderProof earlier = declare("/home");
  join(earlier);
  declare("/shows");
  EXPECT_FALSE(charter.heed(node, earlier));
  EXPECT_TRUE(member().takes_work);
  EXPECT_TRUE(charter.heed(node, FolderProof::none));
  EXPECT_FALSE(member().takes_work);
  EXPECT_TRUE(charter.has_working_member());  // So nobody founds the farm again beside it.
}

TEST_F(FolderProofs, ATagCountsOnlyOnceItsFoldersAreProved) {
  const FolderProof without_tag = declare("/models", "automounter tag=gpu");
  join(without_tag);
  EXPECT_TRUE(charter.edit({.node = node, .tags = {{"big", true}}}));
  EXPECT_TRUE(member().takes_work);
  EXPECT_TRUE(charter.edit({.node = node, .tags = {{"gpu", true}}}));
  EXPECT_FALSE(member().takes_work);
  EXPECT_FALSE(charter.heed(node, without_tag));
  join(without_tag);  // Its own file does not name the tag.
  EXPECT_FALSE(member().takes_work);
  EXPECT_TRUE(charter.heed(node, proof_with({"big", "gpu"})));
}

TEST_F(FolderProofs, AWorkstationNeverWorks) {
  const FolderProof present = declare("/home");
  join(present, /*takes_work=*/false);
  EXPECT_FALSE(charter.heed(node, present));
  EXPECT_FALSE(member().is_meant_to_work());
}

}  // namespace
}  // namespace vproc::membership
