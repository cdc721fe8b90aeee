#include "vproc/moves/full_nodes.h"

namespace vproc {
namespace {

constexpr Duration review_period = 500ms;

struct UserIsFull {
  static constexpr std::string_view name = "UserIsFull";
  Uid user{};
  bool is_full = false;
};

}  // namespace

FullNodes::FullNodes(Timers& timers, Post& post, Users& users, const Residents& residents)
    : post_(post), users_(users), residents_(residents), review_(timers, [this] { announce_room(); }) {
  post.on<UserIsFull>([this](Incarnation from, const UserIsFull& news) {
    if (news.is_full) {
      full_.insert({from.node, news.user});
    } else {
      full_.erase({from.node, news.user});
    }
  });
}

bool FullNodes::is_full_here(Uid user) const {
  return users_.refusal(users_.of(user), residents_.size()).has_value();
}

void FullNodes::on_placed(NodeId source, Uid user) {
  if (!is_full_here(user) || told_.contains({source, user})) return;
  told_.insert({source, user});
  post_.send(source, UserIsFull{user, true});
  review_.set_within(review_period);
}

void FullNodes::announce_room() {
  for (const auto& [source, user] : std::exchange(told_, {})) {
    if (is_full_here(user)) {
      told_.insert({source, user});
    } else {
      post_.send(source, UserIsFull{user, false});
    }
  }
  if (!told_.empty()) review_.set(review_period);
}

void FullNodes::on_view(const ViewChange& change) {
  const auto has_died = [&](const auto& entry) { return change.died.test(number_of(entry.first)); };
  std::erase_if(full_, has_died);
  std::erase_if(told_, has_died);
}

}  // namespace vproc
