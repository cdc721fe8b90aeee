// Sends a large image ahead of the message that uses it, a few pieces at a time.
//
// A link is one queue, and a busy node empties only a socket's buffer of it in a turn. An image that was
// posted whole would keep every other job's messages waiting behind it for seconds. Here they find at most
// one window of pieces ahead of them, however many images are bound for that peer.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "link/post.h"

namespace vproc {

class LargeImages {
 public:
  using Number = std::uint64_t;  // Given by the sender. 0 is none.

  // `window` is how many bytes may be under way to one peer. A longer image is large.
  LargeImages(const Roster& roster, Post& post, std::size_t window);

  bool is_large(std::string_view image) const { return image.size() > window_; }

  // `to` must be alive. `sent` is called, never inside this call, once a message posted to it would come
  // after the whole image. It is not called if `to` dies first.
  Number send(Incarnation to, std::string image, std::function<void(Number)> sent);
  // No message will use the image, so both ends forget it.
  void cancel(Incarnation to, Number number);

  // At the destination, for the message that uses it. Empty if there is no such image.
  std::string take(Incarnation from, Number number);

  std::size_t size() const { return lines_.size() + arrived_.size(); }

  void on_view();

 private:
  struct Piece;
  struct PieceTaken;
  struct Cancel;
  struct Outgoing {
    Number number;
    std::string image;
    std::size_t offset;
    std::function<void(Number)> sent;
  };
  // The images for one peer, which take turns.
  struct Line {
    std::deque<Outgoing> images;
    std::size_t pieces_under_way = 0;
  };

  void fill_window(Incarnation to);

  const Roster& roster_;
  Post& post_;
  std::size_t window_;
  Number last_number_ = 0;
  std::map<Incarnation, Line> lines_;
  std::map<std::pair<Incarnation, Number>, std::string> arrived_;
};

}  // namespace vproc
