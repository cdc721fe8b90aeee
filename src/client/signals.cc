#include "client/signals.h"

namespace vproc::client {

void send_signal(Client& cluster, SendSignal request, Client::OnAnswer<SendSignal> on_answer,
                 std::function<void(Pid)> on_settled, IfLost if_lost) {
  const Scope::Kind kind = request.target.kind;
  const bool can_be_founded = kind == Scope::Kind::group || kind == Scope::Kind::session;
  if ((!request.target.id.is_bare() && !can_be_founded) || request.signal == 0)
    return void(cluster.start(request, std::move(on_answer), if_lost));
  cluster.start(
      Resolve{request.target},
      [&cluster, request, if_lost, on_answer = std::move(on_answer),
       on_settled = std::move(on_settled)](const Answer<Resolve::Reply>& found) mutable {
        if (!found) return on_answer(tl::unexpected(found.error()));
        request.target.id = found->owner;
        request.begun_in = found->view;
        if (on_settled) on_settled(found->owner);
        cluster.start(request, std::move(on_answer), if_lost);
      },
      if_lost);
}

}  // namespace vproc::client
