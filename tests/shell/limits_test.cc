// Runaway scripts end with an error of their own, and hold nobody up.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "workbench.h"

namespace vproc {
namespace {

const ShellOptions small{.max_process_bytes = 4 << 20, .max_job_bytes = 16 << 20};

void expect_failure(const std::string& script, std::string_view complaint) {
  Workbench bench(small, 200);
  bench.start(script);
  bench.run();
  EXPECT_NE(bench.output().find(complaint), std::string::npos)
      << script << " said " << bench.output().substr(0, 200);
  EXPECT_EQ(bench.kernel().resident_count(), 0) << script;
}

std::string repeated(std::string_view text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

TEST(ShellLimits, AnEndlessLoopDelaysNobody) {
  Workbench bench;
  bench.start("while :; do :; done");
  bench.start("echo served");
  bench.run(10);
  EXPECT_EQ(bench.output(), "served\n");
}

TEST(ShellLimits, RunawayRecursionIsAnError) {
  expect_failure("f() { f; }; f", "Maximum recursion depth");
  expect_failure("e='eval \"$e\"'; eval \"$e\"", "Maximum recursion depth");
  expect_failure("echo '. ./s' >s; . ./s", "Maximum recursion depth");
}

TEST(ShellLimits, AForkBombIsAnError) { expect_failure("f() { f & f & sleep 1; }; f", "Cannot fork"); }

TEST(ShellLimits, RunawayMemoryIsAnError) {
  for (const char* script :
       {"x=a; while :; do x=$x$x; done", "set -- a; while :; do set -- \"$@\" \"$@\"; done",
        "while :; do eval v$((i += 1))=1; done", "while :; do eval \"f$((i += 1))() { :; }\"; done",
        "x=$(while :; do printf %4000s; done)", "printf %999999999s",
        "while :; do printf %4000s; done | read x"}) {
    expect_failure(script, "Out of space");
  }
}

TEST(ShellLimits, AJobsShellsShareOneAllowance) {
  expect_failure("for i in " + repeated("i ", 100) + "; do { x=$(printf %500000s); for j in " +
                     repeated("j ", 2000) + "; do :; done; sleep 9; } & done; wait",
                 "a job's shells may use");
}

TEST(ShellLimits, SleepingChildrenPayForTheCopiesTheyKeep) {
  expect_failure(
      "x=$(printf %500000s); while [ $((i += 1)) -le 90 ]; do x=a$x; { sleep 9; : $x; } & done; wait",
      "a job's shells may use");
}

TEST(ShellLimits, DeepNestingDoesNotOverflowTheDaemonsStack) {
  for (const char* opener : {"( ", "{ ", "$(", "${x-", "if ", "\"$((", "f() "}) {
    expect_failure(repeated(opener, 100'000), "nested too deeply");
  }
  expect_failure("echo $((" + repeated("-", 100'000) + "1))", "nested too deeply");
  expect_failure("test " + repeated("! ", 100'000) + "a", "nested too deeply");
}

TEST(ShellLimits, SharedTextCannotBeMultipliedInOneStep) {
  const std::string big = "x=$(printf %500000s); ";
  expect_failure(big + "eval " + repeated("\"$x\" ", 10'000), "Out of space");
  expect_failure(big + "while [ $((i += 1)) -lt 10000 ]; do eval v$i=\\$x; export v$i; done; vsh -c :",
                 "Out of space");
  expect_failure(repeated(":;", 1'000'000), "the command is too long");
}

TEST(ShellLimits, AliasesCannotExplode) {
  std::string script = "alias a0=:";
  for (int level = 1; level < 40; ++level) script += fmt::format(" a{0}='a{1}; a{1}'", level, level - 1);
  expect_failure(script + "\na39", "aliases expand too far");
}

TEST(ShellLimits, AQuadraticMatchIsCutShort) {
  expect_failure("x=$(printf %400000s); p=$(printf %200000s); : ${x#*${p}?b}", "too costly");
  expect_failure("x=$(printf %400000s); p=$(printf %200000s); : ${x%${p}b*}", "too costly");
}

}  // namespace
}  // namespace vproc
