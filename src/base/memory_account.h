// Who pays for the daemon's memory. Accounts form a tree: the node, its users, their jobs.
#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstddef>
#include <limits>
#include <optional>
#include <utility>

#include "base/ids.h"

namespace vproc {

// Made with `new`, and held by Ptr. What is charged to an account is charged to those above it too.
class MemoryAccount : public boost::intrusive_ref_counter<MemoryAccount, boost::thread_unsafe_counter> {
 public:
  using Ptr = boost::intrusive_ptr<MemoryAccount>;
  static constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

  // The accounts directly beneath this one share `pool` bytes.
  explicit MemoryAccount(Ptr parent = nullptr, std::size_t pool = unlimited)
      : parent_(std::move(parent)), pool_(pool) {}

  // A user's account.
  MemoryAccount(Ptr parent, Uid user) : parent_(std::move(parent)), pool_(unlimited), user_(user) {}

  // Whose account this is, or lies beneath.
  std::optional<Uid> user() const { return user_ || parent_ == nullptr ? user_ : parent_->user(); }
  std::size_t used() const { return used_; }
  // Whether this account, or one above it, holds more than is still free in its pool. So one user can have
  // half of the node's pool, a second half of the rest, and there is always room for a newcomer.
  bool is_full() const { return exceeds(4); }
  // The same, with a seventh to spare, for what should be refused only after the large things have been.
  bool is_overfull() const { return exceeds(3); }

  // Charging never fails: whoever can refuse work asks `is_full` first. Prefer a Charge to calling these.
  void add(std::size_t bytes) {
    for (MemoryAccount* account = this; account != nullptr; account = account->parent_.get())
      account->used_ += bytes;
  }
  void remove(std::size_t bytes) { add(0 - bytes); }

 private:
  bool exceeds(std::size_t quarters) const {
    if (parent_ == nullptr) return false;
    return used_ / 4 * quarters + parent_->used_ > parent_->pool_ || parent_->exceeds(quarters);
  }

  Ptr parent_;
  std::size_t pool_;
  std::optional<Uid> user_;
  std::size_t used_ = 0;
};

// Some bytes of an account, for as long as this object lives. With no account it only remembers the number.
class Charge {
 public:
  Charge() = default;
  explicit Charge(MemoryAccount::Ptr account, std::size_t bytes = 0) : account_(std::move(account)) {
    set(bytes);
  }
  Charge(Charge&& other) noexcept
      : account_(std::move(other.account_)), bytes_(std::exchange(other.bytes_, 0)) {}
  Charge& operator=(Charge other) noexcept {
    std::swap(account_, other.account_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Charge() { set(0); }

  void set(std::size_t bytes) {
    if (account_ != nullptr) account_->add(bytes - bytes_);
    bytes_ = bytes;
  }
  std::size_t bytes() const { return bytes_; }
  bool has_account() const { return account_ != nullptr; }
  std::optional<Uid> payer() const { return account_ != nullptr ? account_->user() : std::nullopt; }
  bool is_account_full() const { return account_ != nullptr && account_->is_full(); }

 private:
  MemoryAccount::Ptr account_;
  std::size_t bytes_ = 0;
};

}  // namespace vproc
