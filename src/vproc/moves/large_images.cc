#include "vproc/moves/large_images.h"

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr std::size_t pieces_per_window = 4;
constexpr std::size_t most_reserved = std::size_t{1} << 30;

}  // namespace

struct LargeImages::Piece {
  static constexpr std::string_view name = "ImagePiece";
  Number number;
  std::uint64_t whole_size;
  std::string_view bytes;
};
struct LargeImages::PieceTaken {
  static constexpr std::string_view name = "ImagePieceTaken";
  Number number;
};
struct LargeImages::Cancel {
  static constexpr std::string_view name = "CancelImage";
  Number number;
};

LargeImages::LargeImages(const Roster& roster, Post& post, std::size_t window)
    : roster_(roster), post_(post), window_(window) {
  INVARIANT(window >= pieces_per_window, "a piece of an image must hold something");
  post.on<Piece>([this](Incarnation from, const Piece& piece) {
    std::string& image = arrived_[{from, piece.number}];
    image.reserve(std::min<std::size_t>(piece.whole_size, most_reserved));
    image += piece.bytes;
    post_.send(from, PieceTaken{piece.number}, Urgency::prompt, Bearing::none());
  });
  post.on<PieceTaken>([this](Incarnation from, const PieceTaken& /*news*/) {
    const auto line = lines_.find(from);
    if (line == lines_.end()) return;
    --line->second.pieces_under_way;
    fill_window(from);
  });
  post.on<Cancel>([this](Incarnation from, const Cancel& order) { arrived_.erase({from, order.number}); });
}

// Images wait only while the window is full, and a large one outlasts a window. So none ends in this call.
LargeImages::Number LargeImages::send(Incarnation to, std::string image, std::function<void(Number)> sent) {
  INVARIANT(is_large(image), "a small image travels in the message that uses it");
  RARE("large image is sent ahead in pieces");
  const Number number = ++last_number_;
  lines_[to].images.push_front({number, std::move(image), 0, std::move(sent)});
  fill_window(to);
  return number;
}

void LargeImages::fill_window(Incarnation to) {
  Line& line = lines_.at(to);
  std::vector<Outgoing> finished;
  for (; line.pieces_under_way < pieces_per_window && !line.images.empty(); ++line.pieces_under_way) {
    Outgoing next = std::move(line.images.front());
    line.images.pop_front();
    const auto bytes = std::string_view(next.image).substr(next.offset, window_ / pieces_per_window);
    post_.send(to, Piece{next.number, next.image.size(), bytes}, Urgency::prompt, Bearing::none());
    next.offset += bytes.size();
    if (next.offset < next.image.size()) {
      line.images.push_back(std::move(next));
    } else {
      finished.push_back(std::move(next));
    }
  }
  if (line.pieces_under_way == 0) lines_.erase(to);
  for (const Outgoing& image : finished) image.sent(image.number);
}

void LargeImages::cancel(Incarnation to, Number number) {
  if (const auto line = lines_.find(to); line != lines_.end()) {
    std::erase_if(line->second.images, [&](const Outgoing& image) { return image.number == number; });
  }
  post_.send(to, Cancel{number}, Urgency::prompt, Bearing::none());
}

std::string LargeImages::take(Incarnation from, Number number) {
  auto entry = arrived_.extract({from, number});
  return entry ? std::move(entry.mapped()) : std::string();
}

void LargeImages::on_view() {
  std::erase_if(lines_, [&](const auto& entry) { return !roster_.is_alive(entry.first); });
  std::erase_if(arrived_, [&](const auto& entry) { return !roster_.is_alive(entry.first.first); });
}

}  // namespace vproc
