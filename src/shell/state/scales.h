// Weighs a shell: about how much memory it holds alone, and how much it can reach.
#pragma once

#include <span>

#include "shell/state/state.h"

namespace vproc::shell {

// What shells can share (long strings, code, frozen variables and the like) is charged to `account` on the
// way, unless another pays for it already. The caller charges the rest, which is `own`.
class Scales {
 public:
  // `weighings` is the node's count of them, by which each shared object is met only once.
  Scales(MemoryAccount& account, std::uint32_t& weighings)
      : account_(account), weighings_(weighings), weighing_(++weighings) {}

  void add(const State& state);
  std::size_t own() const { return own_; }
  std::size_t reach() const { return own_ + shared_; }  // Which also bounds the size of its image.
  // What the weighing has had to go through, which leaves out long strings and what was remembered.
  std::size_t walked() const { return own_ + walked_; }

  // For the parts of a State that weigh themselves.
  void add(std::span<const Variable> variables);
  void add(const std::shared_ptr<const FrozenVariables>& frozen) {
    add_shared(frozen.get(), frozen.use_count());
  }
  void add(const std::shared_ptr<const Environment>& environment) {
    add_shared(environment.get(), environment.use_count());
  }

 private:
  template <class T>
  void add_shared(const T* object, long holders);
  template <class T>
  void add(const std::shared_ptr<T>& shared) {
    add_shared(shared.get(), shared.use_count());
  }
  template <class T>
  void add(const std::vector<T>& items);

  void add(const Text& text);
  void add(const std::string& text) { own_ += text.capacity(); }
  void add(const Variable& variable);
  void add(const Globbing::Field& field);
  void add(const Globbing::Branch& branch);
  void add(const Trap& trap) { add(trap.action); }
  void add(const Effect& effect) { own_ += effect.io.footprint(); }
  void add(const Answer& answer);
  void add(const Code& code) { own_ += code.footprint; }
  void add(const Environment& environment) { own_ += environment.footprint(); }
  void add(const FrozenVariables& frozen) { add(frozen.table.entries()); }
  void add(const ArgumentList& list) { add(list.words); }
  void add(const Settings& settings);
  void add(const Functions& functions);
  void add(const std::unique_ptr<Scratch>& scratch);
  void add(const Frame& frame);

  MemoryAccount& account_;
  std::uint32_t& weighings_;
  std::uint32_t weighing_;
  std::size_t own_ = 0, shared_ = 0, walked_ = 0;
};

}  // namespace vproc::shell
