// An optional value that is kept on the heap, for a large part that most records never have. It is copied,
// compared and encoded as std::optional is.
#pragma once

#include <memory>
#include <optional>

#include "base/wire.h"

namespace vproc {

template <class T>
class Box {
 public:
  Box() = default;
  Box(T value) : value_(std::make_unique<T>(std::move(value))) {}
  Box(std::optional<T> value) : value_(value ? std::make_unique<T>(std::move(*value)) : nullptr) {}
  Box(const Box& other) : value_(other ? std::make_unique<T>(*other) : nullptr) {}
  Box(Box&&) noexcept = default;
  Box& operator=(Box other) noexcept {
    value_ = std::move(other.value_);
    return *this;
  }
  ~Box() = default;

  explicit operator bool() const { return value_ != nullptr; }
  T& operator*() { return *value_; }
  const T& operator*() const { return *value_; }
  T* operator->() { return value_.get(); }
  const T* operator->() const { return value_.get(); }
  bool operator==(const Box& other) const { return *this && other ? **this == *other : !*this && !other; }

  void reset() { value_.reset(); }
  std::optional<T> take() {
    const std::unique_ptr<T> taken = std::move(value_);
    return taken ? std::optional(std::move(*taken)) : std::nullopt;
  }
  // Makes a blank value if there is none.
  T& ensure() {
    if (!value_) value_ = std::make_unique<T>();
    return *value_;
  }
  const T& or_blank() const {
    static const T blank{};
    return value_ ? *value_ : blank;
  }

  void write(Writer& out) const {
    out(value_ != nullptr);
    if (value_) out(*value_);
  }
  void read(Reader& in) {
    reset();
    if (in.take<bool>()) in(ensure());
  }

 private:
  std::unique_ptr<T> value_;
};

}  // namespace vproc
