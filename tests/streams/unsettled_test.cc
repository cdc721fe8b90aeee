// Streams go on, and recover, while no view settles.
#include "scripts.h"

namespace vproc::sim {
namespace {

// Runs the script until it says "set", crashes node 5, and gives what it says in the next 20 s.
std::string after_crash(const std::string& script, const std::function<void(ShellCluster&)>& then = {}) {
  ShellCluster farm({.nodes = 6, .settling_delay = 1h});
  farm.start(tools + "exec 3>&1; " + script);
  EXPECT_TRUE(await_output(farm, "set\n"));
  farm.cluster().run_for(100ms);
  farm.cluster().crash(NodeId{5});
  farm.cluster().run_for(20s);
  if (then) then(farm);
  EXPECT_FALSE(farm.cluster().node(NodeId{1})->barrier().is_settled());
  return farm.devices.output.substr(4);
}

TEST(Unsettled, APipeThatHasMovedEndsWhenItsWriterDoes) {
  EXPECT_EQ(after_crash("{ sleep 1; echo set >&3; sleep 8; echo last; } | { migrate 3; copy; echo end; }"),
            "last\nend\n");
}

TEST(Unsettled, AReaderGetsTheEndWhenItsOnlyWriterDies) {
  for (const std::string reader : {"migrate 1", "migrate 3"}) {
    EXPECT_EQ(
        after_crash("{ migrate 5; sleep 1; echo set; sleep 999; } | { " + reader + "; copy; echo end; }"),
        "end\n")
        << reader;
  }
}

TEST(Unsettled, AWriterGetsSigpipeWhenTheHomeOfItsPipeDies) {
  EXPECT_EQ(
      after_crash("{ sleep 1; echo set >&3; sleep 1; (echo y); echo $? >&3; } | { migrate 5; sleep 999; }"),
      "141\n");
}

TEST(Unsettled, AFileOutlivesItsHome) {
  EXPECT_EQ(
      after_crash("migrate 5; exec 4>log; migrate 1; echo a >&4; echo set; sleep 1; echo b >&4; copy <log"),
      "a\nb\n");
}

TEST(Unsettled, APipeFollowsItsReaderAndSoOutlivesItsMaker) {
  const std::string script =
      "echo set; sleep 8; migrate 4; { migrate $$ 1; migrate 2; echo kept; } | { migrate 3; sleep 20; copy; "
      "}";
  EXPECT_EQ(after_crash(script,
                        [](ShellCluster& farm) {
                          farm.cluster().crash(NodeId{4});
                          farm.cluster().run_for(20s);
                        }),
            "kept\n");
}

}  // namespace
}  // namespace vproc::sim
