#include "ties/deliveries.h"

#include <fmt/core.h>

#include <filesystem>

#include "base/invariant.h"

namespace vproc::ties {

struct Deliveries::Deliver {
  static constexpr std::string_view name = "DeliverThing";
  std::uint64_t token;
  Job job;
  local::Request request;
};
struct Deliveries::Delivered {
  static constexpr std::string_view name = "ThingDelivered";
  std::uint64_t token;
  int error;
  local::Reply reply;
};
struct Deliveries::Abandon {
  static constexpr std::string_view name = "AbandonDraft";
  std::string draft;
};

Deliveries::Deliveries(Roster& roster, Post& post, FileSystem& files)
    : roster_(roster), post_(post), files_(files) {
  post.on<Deliver>([this](Incarnation from, Deliver delivery) { on(from, std::move(delivery)); });
  post.on<Delivered>([this](Incarnation, const Delivered& receipt) {
    if (const auto delivery = unanswered_.extract(receipt.token))
      delivery.mapped().done(receipt.error != 0 ? tl::unexpected(receipt.error)
                                                : OrErrno<local::Reply>(receipt.reply));
  });
  post.on<Abandon>([this](Incarnation, const Abandon& order) { discard(order.draft); });
  roster.on_change([this](const ViewChange&) { on_view_change(); });
}

std::string Deliveries::new_draft() {
  return fmt::format(".vp-{}-{}-{}", number_of(roster_.here()), roster_.self().since, ++last_token_);
}

void Deliveries::deliver(NodeId to, const Job& job, local::Request request, Done done) {
  if (!roster_.is_up(to)) return done(tl::unexpected(node_lost));
  unanswered_[++last_token_] = {roster_.incarnation_of(to), std::move(done)};
  post_.send(to, Deliver{last_token_, job, std::move(request)});
}

void Deliveries::abandon(NodeId to, const std::string& draft) { post_.send(to, Abandon{draft}); }

void Deliveries::on(Incarnation from, Deliver delivery) {
  const auto answer = [this, from, token = delivery.token](const OrErrno<local::Reply>& reply) {
    post_.send(from, Delivered{token, reply ? 0 : reply.error(), reply.value_or(local::Reply{})});
  };
  if (!std::holds_alternative<local::Put>(delivery.request))
    return files_.tend(delivery.job, std::move(delivery.request), lifetime_.guard(answer));
  const auto& put = std::get<local::Put>(delivery.request);
  drafts_.erase(put.draft);
  const Draft draft{from, delivery.job, std::filesystem::path(put.entry.path).parent_path() / put.draft,
                    files_.keep_open(delivery.job)};
  auto written = [this, draft, name = put.draft, is_last = put.is_last(),
                  answer](const OrErrno<local::Reply>& reply) {
    answer(reply);
    if (is_last || !reply) return;
    drafts_[name] = draft;
    if (!roster_.is_alive(draft.from)) discard(name);
  };
  files_.tend(draft.job, std::move(delivery.request), lifetime_.guard(std::move(written)));
}

void Deliveries::discard(const std::string& draft) {
  if (const auto entry = drafts_.extract(draft)) {
    RARE("ties: half a file is discarded");
    files_.tend(entry.mapped().job, local::Discard{entry.mapped().path}, [](const auto&) {});
  }
}

void Deliveries::on_view_change() {
  for (const auto& [name, draft] : std::map(drafts_)) {
    if (!roster_.is_alive(draft.from)) discard(name);
  }
  for (const auto& [token, delivery] : std::map(unanswered_)) {
    if (roster_.is_alive(delivery.to)) continue;
    unanswered_.erase(token);
    delivery.done(tl::unexpected(node_lost));
  }
}

}  // namespace vproc::ties
