#include "vproc/undertaking.h"

#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <utility>

namespace vproc {
namespace {

constexpr std::size_t most_own_fifos = 16;

}  // namespace

bool Undertaking::may_inherit(const Share& share) const {
  return stage != Stage::closed && has_share_of(share.runner);
}

void Undertaking::cast_doubt(Doubt doubt) {
  for (Share& share : shares) {
    if (share.doubt == Doubt::none) share.doubt = doubt;
  }
}

// A stop, a continuation or a window's new size is only a pause.
void Undertaking::note_signal(int signal, const Undertaking* sender) {
  if (default_action(signal) != DefaultAction::terminate) return;
  for (Share& share : shares) {
    if (sender == nullptr || !sender->has_share_of(share.runner)) share.outside_signals |= bit_of(signal);
  }
}

void Undertaking::forget_signal(int signal) {
  for (Share& share : shares) share.outside_signals &= ~bit_of(signal);
}

void Undertaking::take_doubts(const Undertaking& other) {
  for (const Share& theirs : other.shares) {
    const auto own = std::ranges::find(shares, theirs.runner, &Share::runner);
    if (own != shares.end() && own->doubt == Doubt::none) own->doubt = theirs.doubt;
  }
}

void Undertaking::charge_to(MemoryAccount& account) {
  std::size_t bytes = outputs.size() * sizeof(std::uint64_t);
  for (const std::string& pledge : pledges) bytes += pledge.capacity();
  cost.charge = std::make_shared<Charge>(&account, bytes);
}

void Undertaking::note_fifo(std::string_view path, bool is_made) {
  const std::string name = std::filesystem::path(path).lexically_normal();
  const std::uint64_t fifo = XXH3_64bits(name.data(), name.size());
  if (is_made && own_fifos.size() < most_own_fifos) own_fifos.insert(fifo);
  has_outside_input |= !is_made && !own_fifos.contains(fifo);
}

Undertaking Undertaking::fork(Pid child) {
  const std::string name = encode(child);
  const std::uint64_t ticket = XXH3_64bits(name.data(), name.size());
  Undertaking childs{.outside_pipes = outside_pipes,
                     .own_fifos = own_fifos,
                     .outputs = outputs,
                     .may_be_overlapped = may_be_overlapped};
  for (Share& share : shares) {
    share.tickets ^= ticket;
    childs.shares.push_back({share.runner, ticket});
  }
  return childs;
}

void Undertaking::inherit(Undertaking& ended) {
  take_doubts(ended);
  std::erase_if(ended.shares, [&](const Share& left) {
    if (!may_inherit(left)) return false;
    Share& own = *std::ranges::find(shares, left.runner, &Share::runner);
    own.tickets ^= left.tickets;
    own.receipts.insert(own.receipts.end(), left.receipts.begin(), left.receipts.end());
    for (const std::uint64_t fifo : ended.own_fifos) {
      if (own_fifos.size() < most_own_fifos) own_fifos.insert(fifo);
    }
    is_disturbed |= ended.is_disturbed;
    has_outside_input |= ended.has_outside_input;
    return true;
  });
}

std::vector<std::string> Undertaking::take_due_receipts() {
  std::vector<std::string> due;
  for (Share& share : shares) {
    if (is_finished(share)) std::ranges::move(std::exchange(share.receipts, {}), std::back_inserter(due));
  }
  return due;
}

}  // namespace vproc
