// Takes the image of a process at any step of a script, damages it, and gives it a good checksum, as a
// hostile peer could. It may be refused, or run and do anything that a script might, but the node must not
// crash.
#include <fuzzer/FuzzedDataProvider.h>
#include <xxhash.h>

#include <array>

#include "fuzzing.h"
#include "workbench.h"

namespace vproc {
namespace {

// Between them, these pass through every kind of frame and every part of the state.
constexpr auto scripts = std::to_array<const char*>({
    R"sh(f() { local - a=1; for i in 1 "$@"; do case $i in 1*) continue;; *) return 3;; esac; done; }; x=1 f a b >o 2>&1)sh",
    R"sh(trap 'eval "echo \$?"' USR1 EXIT; v=1 sleep a$(kill -USR1 $$)b >o; trap)sh",
    R"sh(: >a >b; IFS=:; x='1:*:[ab]'; echo $x ${u:-"${x%:*}" $((i += 2))} ~/*; cd /; test -f a -o -d /)sh",
    R"sh(set -m; sleep 9 & (exit 3) | read x & kill -STOP %1; jobs; bg; kill %1; wait -n; wait $! 1; fg)sh",
    R"sh(printf 'a\\\nb c' | { read x y; set -x -- -ab; getopts ab o; shift; }; setsid -w sleep 1)sh",
    "alias e=echo\necho 'e $1 <<E\n$(exit 2)\nE' >s; command . ./s; vsh -i <s; ulimit -n 9; umask 7",
    R"sh(x=0123456789abcdef; x="$x$x"; y=$x; while :; do x="$x $!"; { migrate 1; exec sleep 1; } & wait; done)sh",
});

std::size_t below(FuzzedDataProvider& input, std::size_t limit) {
  return input.ConsumeIntegralInRange<std::size_t>(0, limit - 1);
}

std::string checksum_of(std::string_view body) {
  return encode(static_cast<std::uint32_t>(XXH3_64bits(body.data(), body.size())));
}

void damage(std::string& image, FuzzedDataProvider& input) {
  for (std::size_t length = 1; length <= 5; ++length) {
    const std::string_view body(image.data(), image.size() - length);
    if (image.substr(body.size()) == checksum_of(body)) {
      image.resize(body.size());
      break;
    }
  }
  while (input.remaining_bytes() > 0) {
    const std::size_t at = below(input, image.size() + 1), shape = below(input, 64);
    const std::size_t erased = shape % 8, inserted = shape / 8;
    image.replace(at, shape < 32 ? 1 : erased, input.ConsumeBytesAsString(shape < 32 ? 1 : inserted));
  }
  image += checksum_of(image);
}

}  // namespace
}  // namespace vproc

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vproc;
  FuzzedDataProvider input(data, size);
  ShellOptions options = tight_limits;
  options.slice = 1;
  Workbench bench(options, few_processes);
  bench.start(scripts[below(input, scripts.size())]);
  bench.run(below(input, 128));
  const std::vector<Vproc*> processes = bench.kernel().residents();
  if (processes.empty()) return 0;
  Vproc& victim = *processes[below(input, processes.size())];
  if (bench.kernel().pproc_of(victim).freeze(NodeId{1}).state != Pproc::Freeze::State::frozen) return 0;

  std::string image = bench.image_of(victim);
  damage(image, input);
  if (std::unique_ptr<Pproc> copy = bench.restore(image)) {
    bench.start(std::move(copy));
    bench.run(200);
  }
  return 0;
}
