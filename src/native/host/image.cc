#include "native/host/image.h"

namespace vproc::stand_in {

void Image::save(Writer& out, const Streams& layer, const Peer& original,
                 const std::vector<const Io*>& calls) const {
  out(command, origin, cpu_us, original.key, original.transfer, is_outline, tape);
  out.varint(streams.size());
  for (const Stream& stream : streams) layer.save(out, stream);
  out.varint(calls.size());
  for (const Io* call : calls) layer.save(out, *call);
}

std::optional<Image> Image::restore(Reader& in, Streams& layer, NodeId from) {
  Image image{.source = {from}};
  in(image.command, image.origin, image.cpu_us, image.source.key, image.source.transfer, image.is_outline,
     image.tape);
  for (std::size_t left = in.length(); left > 0 && in.ok(); --left) {
    image.streams.push_back(layer.restore_stream(in));
    if (image.streams.back() == nullptr) in.reject();
  }
  for (std::size_t left = in.length(); left > 0 && in.ok(); --left)
    image.unanswered.push_back(layer.restore_io(in));
  if (!in.ok()) return std::nullopt;
  return image;
}

}  // namespace vproc::stand_in
