// No step of a shell is long: it does a piece of its work, or takes linear time, or says that it is too
// costly.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "workbench.h"

namespace vproc {
namespace {

// Shell text that doubles `seed` until $x has at least `size` bytes.
std::string grow(std::string_view seed, std::size_t size) {
  return fmt::format("x='{}'; while [ ${{#x}} -lt {} ]; do x=$x$x; done; ", seed, size);
}

std::string output_of(const std::string& script, const ShellOptions& options = {}) {
  Workbench bench(options);
  bench.start(script);
  bench.run();
  return bench.output();
}

TEST(ShellSteps, SplittingALongValueTakesManySlices) {
  Workbench bench;
  bench.start(grow("a ", 1 << 20) + "echo begun; set -- $x; echo $#");
  while (bench.output().empty()) bench.run(1);
  bench.run(20);
  bench.start("echo served");
  bench.run();
  EXPECT_EQ(bench.output(), "begun\nserved\n524288\n");
}

TEST(ShellSteps, WorkThatIsDoneInPiecesSurvivesAMoveAfterEach) {
  const std::string script = grow("ab:c ", 100'000) + R"sh(
      IFS=' :'; set -- $x; echo $# $1 $2 $3
      set -- "${@#a}"; y="$*"; echo $# ${#y}
      y=${x%%b:c }; echo ${#y}
      y=$(echo "$@"); echo ${#y}
      y=$(printf '%s-%s.' "$@" z); echo ${#y} ${y##*c.}
      set -- "$x" "" "$x"; for y in "$@"; do echo ${#y}; done)sh";
  const std::string expected = "65536 ab c ab\n65536 131071\n163836\n131071\n131075 z-.\n163840\n0\n163840\n";
  EXPECT_EQ(output_of(script), expected);
  EXPECT_EQ(output_of(script, {.restore_every_step = true}), expected);
}

TEST(ShellSteps, ASearchForLiteralTextTakesLinearTime) {
  EXPECT_EQ(
      output_of(
          R"(x=$(printf %400000s)b p=$(printf %200000s); case $x in *"$p"b*) echo "[${x#*"$p"b}]"; esac)"),
      "[]\n");
}

TEST(ShellSteps, ACostlyStepIsAnError) {
  for (const std::string& script : {
           grow("a ", 1 << 20) + "export $x",
           grow("a -a ", 6 << 20) + "test $x a",
           grow(":", 8 << 20) + "PATH=$x; a",
           grow(":", 8 << 20) + "CDPATH=$x; cd a",
           grow("a+r,", 8 << 20) + "umask $x",
           grow("\\\\", 8 << 20) + "echo \"$x\"",
           grow("y+", 1 << 16) + "y=$(printf %100000s); : $((${x}y))",
           grow(":|", 1 << 15) + "eval \"$x :\"",
           grow("[", 1 << 16) + "case a in $x) esac",
           std::string("printf %.9000000f 1"),
       }) {
    EXPECT_NE(output_of(script).find("too costly"), std::string::npos) << script;
  }
  EXPECT_NE(output_of(grow("a", 32 << 20) + "eval \"#$x\"").find("too long"), std::string::npos);
  EXPECT_NE(output_of(grow("a ", 2 << 20) + "vsh -c : $x").find("Argument list too long"), std::string::npos);
}

TEST(ShellSteps, AShellThatIsTooLargeToSaveInAStepRefusesToMove) {
  Workbench bench({.max_movable_bytes = 1 << 20});
  Vproc& small = bench.start(grow("a", 100'000) + "sleep 999; :");
  Vproc& large = bench.start(grow("a", 2'000'000) + "sleep 999; :");
  bench.run();
  EXPECT_EQ(bench.kernel().pproc_of(small).freeze(NodeId{2}).state, Pproc::Freeze::State::frozen);
  EXPECT_EQ(bench.kernel().pproc_of(large).freeze(NodeId{2}).reason,
            "a shell that holds more than 1 MiB cannot move");
}

}  // namespace
}  // namespace vproc
