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
           grow("a ", 4 << 20) + "export $x",
           grow("a ", 4 << 20) + "unset $x",
           grow(":", 32 << 20) + "PATH=$x; a",
           grow(":", 32 << 20) + "CDPATH=$x; cd a",
           grow("a+r,", 32 << 20) + "umask $x",
           grow("\\\\", 32 << 20) + "echo \"$x\"",
           grow("y+", 1 << 16) + "y=$(printf %400000s); : $((${x}y))",
           grow(":|", 1 << 17) + "eval \"$x :\"",
           grow("[", 1 << 18) + "case a in $x) esac",
           std::string("printf %.36000000f 1"),
       }) {
    EXPECT_NE(output_of(script).find("too costly"), std::string::npos) << script;
  }
  EXPECT_NE(output_of(grow("a", 32 << 20) + "eval \": $x\"").find("too long"), std::string::npos);
  EXPECT_NE(output_of(grow("a ", 2 << 20) + "vsh -c : $x").find("Argument list too long"), std::string::npos);
}

TEST(ShellSteps, ACommandMayNameMoreProcessesThanAJobCanHave) {
  const std::string pids = grow("1234567890 ", 11 << 18);
  for (const std::string_view command : {
           "wait $x; echo 262144",
           "kill -0 $x 2>/dev/null; echo 262144",
           "for p in $x; do n=$((n + 1)); done; echo $n",
           "set -- $x; echo $#",
           "eval \"set -- $x\"; echo $#",
           "for p in $x; do eval a$((n += 1))=1 b$n=1 c$n=1; done; (echo $n)",
           "for p in $x; do eval a$((n += 1))=1; done; set >/dev/null; echo $n",
       }) {
    EXPECT_EQ(output_of(pids + std::string(command)), "262144\n") << command;
  }
}

}  // namespace
}  // namespace vproc
