// What images hold, and that bad ones are refused.
#include <gtest/gtest.h>

#include "workbench.h"

namespace vproc {
namespace {

std::size_t size_of_youngest(const std::string& script) {
  Workbench bench;
  bench.start(script);
  bench.run();
  const std::vector<Vproc*> processes = bench.kernel().residents();
  return bench.image_of(*processes.at(1)).size();
}

TEST(ShellImage, AnyFlippedBitOrMissingEndIsRefused) {
  Workbench bench;
  Vproc& shell = bench.start("f() { for i in 1 2; do sleep 999; done; }; trap : INT; x=1 f a >o");
  bench.run();
  const std::string image = bench.image_of(shell);
  ASSERT_NE(bench.restore(image), nullptr);
  for (std::size_t bit = 0; bit < 8 * image.size(); ++bit) {
    std::string damaged = image;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    EXPECT_EQ(bench.restore(damaged), nullptr) << "bit " << bit;
    EXPECT_EQ(bench.restore(image.substr(0, bit / 8)), nullptr) << "length " << bit / 8;
  }
}

TEST(ShellImage, AChildLeavesBehindWhatItCannotRead) {
  const std::string grow = "pids=$(printf %100000s); worker() { trap 'exit $k' INT; sleep 999; }; k=1; ";
  EXPECT_LT(size_of_youngest(grow + "worker & wait"), 1000);
  EXPECT_LT(size_of_youngest(grow + "run() { \"$@\" & }; run worker; wait"), 1000);
  EXPECT_GT(size_of_youngest(grow + "{ worker; echo $pids; } & wait"), 100'000);
  EXPECT_GT(size_of_youngest(grow + "eval worker & wait"), 100'000);
}

TEST(ShellImage, AChildLeavesBehindArgumentsThatItCannotRead) {
  const std::string given = "set -- \"$(printf %100000s)\"; worker() { sleep $1; }; ";
  EXPECT_LT(size_of_youngest(given + "{ worker 999; :; } & wait"), 1000);
  EXPECT_GT(size_of_youngest(given + "{ worker 999; echo $1; } & wait"), 100'000);
}

TEST(ShellImage, ExecSleepDropsTheShell) {
  EXPECT_LT(size_of_youngest("x=$(printf %100000s); { : $x; exec sleep 999; } & wait"), 100);
}

TEST(ShellImage, ABatchCarriesCodeAndEnvironmentOnce) {
  Workbench bench;
  bench.start(
      "w() { : " + std::string(5000, 'c') + "; sleep 999; }; for k in 1 2 3 4 5 6 7 8 9; do w & done; wait",
      {"BIG=" + std::string(5000, 'e')});
  bench.run();
  std::string batch;
  Writer out(batch);
  for (Vproc* process : bench.kernel().residents()) bench.kernel().pproc_of(*process).save(out, NodeId{1});
  EXPECT_LT(batch.size(), 20'000);
}

TEST(ShellImage, ASleepGoesOnWithWhatRemains) {
  Workbench bench;
  Vproc& sleeper = bench.start("exec sleep 100");
  bench.start("sleep 30");
  bench.run();
  bench.start(bench.restore(bench.image_of(sleeper)));
  bench.run(1000, 69s);
  EXPECT_EQ(bench.kernel().resident_count(), 2);
  bench.run(1000, 75s);
  EXPECT_EQ(bench.kernel().resident_count(), 0);
}

}  // namespace
}  // namespace vproc
