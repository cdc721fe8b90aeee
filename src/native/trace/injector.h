// Makes a stopped tracee run system calls for us. It must have every signal blocked, and its registers are
// not preserved. Many calls go in one table, which a small loop in a scratch mapping runs without a stop:
// on a busy machine, each stop may wait for a tick of the scheduler.
#pragma once

#include <array>
#include <cstring>
#include <string>
#include <vector>

#include "native/trace/filter.h"
#include "native/trace/procfs.h"
#include "native/trace/tracee.h"

namespace vproc::native {

struct RemoteCall {
  long number = 0;
  std::array<std::uint64_t, 6> arguments{};
  long result = 0;

  template <class... Arguments>
  static RemoteCall to(long number, Arguments... arguments) {
    RemoteCall call{number, {static_cast<std::uint64_t>(arguments)...}};
    if (sizeof...(arguments) < call.arguments.size()) call.arguments.back() = free_pass;
    return call;
  }
};

class CallTable {
 public:
  // `what` is for the refusal, should the call fail. Returns the call's index.
  template <class... Arguments>
  std::size_t add(std::string_view what, long number, Arguments... arguments) {
    calls_.push_back(RemoteCall::to(number, arguments...));
    purposes_.emplace_back(what);
    return calls_.size() - 1;
  }
  // For a write, which also fails if it is cut short of `size`.
  template <class... Arguments>
  void add_whole(std::string_view what, std::uint64_t size, long number, Arguments... arguments) {
    sizes_.emplace_back(add(what, number, arguments...), size);
  }
  bool empty() const { return calls_.empty(); }
  // Data for the calls to read or to fill in. A zero follows it.
  Address put_bytes(std::string_view bytes);
  template <class T>
  Address put(const T& value) {
    return put_bytes({reinterpret_cast<const char*>(&value), sizeof value});
  }

  // Once it has run.
  long result(std::size_t call) const { return calls_[call].result; }
  template <class T>
  T get(Address at) const {
    T value{};
    std::memcpy(&value, &data_[at - base_], sizeof value);
    return value;
  }

 private:
  friend class Injector;
  explicit CallTable(Address base) : base_(base) {}

  Address base_;
  std::string data_;
  std::vector<RemoteCall> calls_;
  std::vector<std::string> purposes_;
  std::vector<std::pair<std::size_t, std::uint64_t>> sizes_;  // By call.
};

class Injector {
 public:
  static constexpr Address scratch_size = 8 << 20;

  // Borrows a `syscall` instruction from the vDSO among `mappings`.
  Injector(const Tracee& tracee, const std::vector<procfs::Mapping>& mappings);
  std::uint64_t vdso_hash() const { return vdso_hash_; }
  void vdso_moved_to(Address start) { vdso_ = start; }

  // At `where`, or anywhere if that is 0.
  Task map_scratch(Tracee& tracee, Address where);
  // Leaves the tracee parked.
  Task unmap_scratch(Tracee& tracee);
  // Two pages past the room for tables, over which anything may be mapped.
  Address spare_pages() const { return scratch_ + scratch_size - 2 * page_size; }
  CallTable new_table() const { return CallTable(scratch_ + page_size); }
  // Stops at the first call that fails, and refuses. The tracee is not left parked.
  Task run(Tracee& tracee, CallTable& table) const;

  // Leaves the tracee at the call's exit, or at its `cloned` stop.
  Task call(Tracee& tracee, RemoteCall& call) const;
  static Task finish_call(Tracee& tracee);
  // From any other stop. A thread's registers are put back only when it is parked.
  static Task park(Tracee& tracee);

 private:
  Address vdso_ = 0, instruction_offset_ = 0, scratch_ = 0;
  std::uint64_t vdso_hash_ = 0;
};

}  // namespace vproc::native
