// Runs a job that forks, pipes, moves and signals on three nodes, and damages their packets as the input
// says. Random bytes would stop at the header; damaged real traffic reaches every handler in a state where it
// matters. Any answer will do, but no node may crash.
#include <fuzzer/FuzzedDataProvider.h>

#include <map>

#include "base/invariant.h"
#include "trio.h"

namespace {

constexpr const char* script = R"(
  set -m
  trap 'echo got' USR1
  { migrate 2; trap 'exit 3' TERM; (migrate 3; sleep 9) & wait; } &
  group=$!
  { migrate 3; echo one; kill -USR1 $$; migrate 2; echo two; } | { read a; migrate 2; read b; }
  migrate $group 3; kill -TERM -$group; wait
  (migrate 2; sleep 0.1 &)
)";

// Takes the place of `erase` bytes, counted back from the end so that the header is seldom what is hit.
struct Damage {
  std::size_t from_end, erase;
  std::string insert;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vproc::peers_keep_to_protocol =
      false;  // A node that would stop on purpose goes on, and must still not crash.
  FuzzedDataProvider input(data, size);
  std::multimap<int, Damage> damages;  // By packet.
  while (input.remaining_bytes() > 0) {
    const int packet = input.ConsumeIntegralInRange(0, 127);
    damages.insert({packet,
                    {input.ConsumeIntegral<std::uint16_t>(), input.ConsumeIntegralInRange(0U, 3U),
                     input.ConsumeBytesAsString(input.ConsumeIntegralInRange(0U, 5U))}});
  }

  vproc::Trio trio;
  int count = 0;
  trio.tamper = [&](std::string packet) {
    for (auto [next, end] = damages.equal_range(count++); next != end; ++next) {
      const Damage& damage = next->second;
      packet.replace(packet.size() - damage.from_end % (packet.size() + 1), damage.erase, damage.insert);
    }
    return packet;
  };
  trio.start(vproc::NodeId{1}, script);
  trio.run(60, std::chrono::milliseconds(1));
  trio.run(30, std::chrono::milliseconds(100));
  return 0;
}
