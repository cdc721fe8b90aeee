#include "membership/pleas.h"

#include "base/invariant.h"

namespace vproc::membership {
namespace {

constexpr const char* folder = "pleas/";

// A later incarnation has the same key, but it pleads only once the earlier one has left the view.
std::string key_of(NodeId node) { return fmt::format("{}{}", folder, number_of(node)); }

}  // namespace

void Pleader::plead() {
  if (context_.now() < next_ || std::exchange(is_writing_, true)) return;
  next_ = context_.now() + 2 * context_.timing().heartbeat;
  context_.store.commit({.writes = {{key_of(context_.here()), encode(context_.random())}}},
                        lifetime_.guard([this](Result<bool>) { is_writing_ = false; }));
}

void Pleas::advance() {
  if (watch_.hears_half_the_members()) {
    last_.reset();
    return pleaded_.clear();
  }
  if (context_.now() < next_ || std::exchange(is_looking_, true)) return;
  next_ = context_.now() + context_.timing().heartbeat;
  context_.store.read(folder, lifetime_.guard([this](Result<Store::Entries> pleas) {
    is_looking_ = false;
    if (pleas) weigh(std::move(*pleas));
  }));
}

void Pleas::weigh(Store::Entries pleas) {
  std::optional<Store::Entries> before = std::exchange(last_, std::move(pleas));
  if (!before) return;
  for (const auto& [node, watched] : watch_.members()) {
    const auto plea = last_->find(key_of(node));
    if (plea != last_->end() && plea->second != (*before)[plea->first]) pleaded_[node] = context_.now();
  }
  std::erase_if(pleaded_, [this](const auto& entry) {
    return !watch_.members().contains(entry.first) ||
           context_.now() - entry.second > context_.timing().verdict;
  });
  if (pleaded_.size() * 2 <= watch_.members().size()) return;
  RARE("most members pleaded through the store");
  for (const auto& [node, when] : pleaded_) watch_.excuse(node, context_.now() - when);
}

}  // namespace vproc::membership
