#include "jobs/ledger/notice_board.h"

#include "base/callbacks.h"

namespace vproc::ledger {

Notice killed_with(NodeId node) {
  return {.text = std::string(killed_by_node_failure), .forbids_success = false, .nodes = {node}};
}

Notice probably_killed_with(NodeId node) {
  return {.text = std::string(probably_killed_by_node_failure), .forbids_success = false, .nodes = {node}};
}

bool only_tells_of_failed_node(const JobRecord& news) {
  const auto is_of_failure = [](const Notice& notice) {
    return notice.text == killed_by_node_failure || notice.text == probably_killed_by_node_failure ||
           notice.text == work_lost;
  };
  JobRecord bare{.id = news.id};
  bare.notices = news.notices;
  return !news.notices.all().empty() && std::ranges::all_of(news.notices.all(), is_of_failure) &&
         news == bare;
}

NoticeBoard::NoticeBoard(Context& context, Submitter& submitter) : submitter_(submitter) {
  Kernel& kernel = context.kernel;
  kernel.hooks().noticed = std::bind_front(&NoticeBoard::submit, this);
  kernel.hooks().work_lost = [&kernel](JobId job) { kernel.add_notice(job, {std::string(work_lost)}); };
  kernel.hooks().perhaps_lost = [&kernel](JobId job, NodeId node) {
    kernel.add_notice(job, probably_killed_with(node));
  };
  add_listener(kernel.hooks().lost,
               [&kernel](Pid, JobId job, NodeId node) { kernel.add_notice(job, killed_with(node)); });
}

void NoticeBoard::submit(JobId job, const Notice& notice, std::function<void()> stored) {
  const Key key{job, notice};
  auto& waiters = unstored_[key];
  waiters.push_back(std::move(stored));
  if (waiters.size() > 1) return;
  submitter_.submit_notice(job, notice, [this, key] {
    const auto entry = unstored_.extract(key);
    for (const auto& waiter : entry.mapped()) waiter();
  });
}

}  // namespace vproc::ledger
