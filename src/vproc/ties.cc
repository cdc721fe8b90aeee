#include "vproc/ties.h"

#include <fmt/core.h>

namespace vproc {
namespace {

constexpr std::size_t always_listed = 16;

}  // namespace

std::size_t Ties::footprint(const Thing& thing) {
  return sizeof(Things::value_type) + 48 + thing.name.size();
}

Thing Thing::at(std::string path) {
  return {path.starts_with("/dev/shm/sem.") ? Kind::semaphore : Kind::file, std::move(path)};
}

std::string FileNumber::name() const { return fmt::format("{}{}:{}", sigil, inode, mount); }

std::vector<std::string> Sought::names() const {
  std::vector<std::string> all{thing.name};
  if (file) all.push_back(file->name());
  return all;
}

Thing Thing::bound_socket(std::string_view name_of_file, std::uint64_t socket_inode) {
  return {Kind::socket, fmt::format("{} {}", name_of_file, socket_inode)};
}

std::string Thing::describe() const {
  if (is_numbered_socket()) return "a socket that has been renamed or removed";
  switch (kind) {
    case Kind::fifo: return "the FIFO " + name;
    case Kind::semaphore: return "the semaphore " + name;
    case Kind::socket: return "the socket " + name;
    case Kind::port: return "the listener on TCP port " + name;
    case Kind::sysv_memory: return "System V shared memory " + name;
    case Kind::sysv_semaphores: return "System V semaphore set " + name;
    case Kind::sysv_queue: return "System V message queue " + name;
    case Kind::queue: return "the message queue " + name;
    case Kind::countless: return "more local things than can be listed";
    default: return name;
  }
}

Things& Ties::own_things(MemoryAccount& account) {
  if (things_ != nullptr && things_.use_count() == 1 && charge_ != nullptr) return *things_;
  things_ = things_ != nullptr ? std::make_shared<Things>(*things_) : std::make_shared<Things>();
  std::size_t bytes = 0;
  for (const auto& [thing, bond] : *things_) bytes += footprint(thing);
  charge_ = std::make_shared<Charge>(&account, bytes);
  return *things_;
}

void Ties::add(const Thing& thing, Bond bond, MemoryAccount& account) {
  const Thing countless{Thing::Kind::countless};
  const bool is_short = account.is_full() && things_ != nullptr && things_->size() > always_listed;
  // The account has no room for a copy of a shared table, so the table is dropped.
  if (is_short && things_.use_count() > 1) things_.reset();
  Things& things = own_things(account);
  const bool has_room = things.size() < most_things && charge_->bytes() < most_bytes;
  const bool fits = !is_short && (has_room || things.contains(thing));
  if (!fits) bond.use = Bond::Use::made;
  const auto [entry, is_new] = things.try_emplace(fits ? thing : countless, bond);
  if (is_new) return charge_->set(charge_->bytes() + footprint(entry->first));
  const Bond earlier = entry->second;
  if (earlier.owner == bond.owner) bond.use = std::max(bond.use, earlier.use);
  bond.version = earlier.version + 1;
  entry->second = bond;
}

void Ties::remove(const Thing& thing, MemoryAccount& account) {
  if (things_ == nullptr || !things_->contains(thing)) return;
  const std::size_t bytes = footprint(thing);
  own_things(account).erase(thing);
  charge_->set(charge_->bytes() - bytes);
  if (things_->empty()) things_.reset();
}

void Ties::share_things_of(const Ties& other) {
  things_ = other.things_;
  charge_ = other.charge_;
}

Ties Ties::for_child(MemoryAccount& account) const {
  Ties child;
  child.share_things_of(*this);
  child.surroundings = surroundings;
  child.size_when_swept = size_when_swept;
  for (const Thing& thing : surroundings.open) {
    if (things_ == nullptr || !things_->contains(thing)) child.add(thing, {.use = Bond::Use::open}, account);
  }
  return child;
}

std::string Ties::certain_reason() const {
  if (!surroundings.directory.empty()) return "its working directory is " + surroundings.directory;
  if (!surroundings.open.empty()) return fmt::format("it has {} open", surroundings.open.front().describe());
  if (!surroundings.deleted.empty()) return fmt::format("it has {} open", surroundings.deleted.front());
  return {};
}

std::string Ties::reason(Pid process) const {
  std::string certain = certain_reason();
  if (!certain.empty() || things_ == nullptr) return certain;
  return reason(things_->begin()->first, things_->begin()->second, process);
}

std::string Ties::reason(const Thing& thing, const Bond& bond, Pid process) {
  if (bond.owner != process) return "it inherited " + thing.describe();
  if (bond.use == Bond::Use::open) return "it uses " + thing.describe();
  return "it or a child made " + thing.describe();
}

void Ties::write(Writer& out) const {
  const bool is_plain = !needs_care();
  out(is_plain);
  if (is_plain) return;
  out(surroundings, size_when_swept);
  out.shared(things_, [&](const Things& things) { out(things); });
}

void Ties::read(Reader& in) {
  *this = {};
  if (in.take<bool>()) return;
  in(surroundings, size_when_swept);
  things_ = in.shared<Things>([&] { return std::make_shared<Things>(in.take<Things>()); });
  if (things_ != nullptr && things_->empty()) things_.reset();
}

}  // namespace vproc
