#include "native/move/blueprint.h"

namespace vproc::native {
namespace {

constexpr std::uint8_t format_version = 5;

}  // namespace

void Blueprint::save(Writer& image, const Streams& layer,
                     const std::vector<std::unique_ptr<Thread>>& threads) const {
  image(format_version, stage, setting, descriptors, traits, accounts, snapshot);
  image.varint(streams.size());
  for (const Stream& stream : streams) layer.save(image, stream);
  if (!snapshot) return;
  for (const auto& thread : threads) layer.save(image, thread->unanswered);
}

std::unique_ptr<Blueprint> Blueprint::restore(Reader& image, Streams& layer, NodeId source) {
  if (image.take<std::uint8_t>() != format_version) return nullptr;
  auto blueprint = std::make_unique<Blueprint>();
  auto& [stage, setting, descriptors, streams, traits, accounts, snapshot, from, unanswered] = *blueprint;
  image(stage, setting, descriptors, traits, accounts, snapshot);
  for (std::size_t left = image.length(); left > 0 && image.ok(); --left)
    streams.push_back(layer.restore_stream(image));
  while (snapshot && image.ok() && unanswered.size() < snapshot->threads.size())
    unanswered.push_back(layer.restore_io(image));
  from = source;
  const bool is_whole =
      stage == Stage::running ? snapshot && !snapshot->threads.empty() : stage < Stage::running && !snapshot;
  return image.ok() && is_whole ? std::move(blueprint) : nullptr;
}

}  // namespace vproc::native
