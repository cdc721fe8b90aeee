// libFuzzer plays two users' clients against a simulated cluster, beside a third user's job. Each step of the
// input is a request, a raw frame, a disconnection or a pause. `make fuzz-client` runs it.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/invariant.h"
#include "client/history_requests.h"
#include "client/node_requests.h"
#include "client/process_requests.h"
#include "services.h"

namespace vproc::test {
namespace {

using namespace client;

constexpr std::array names{Ping::name,        ListNodes::name,    ListProcesses::name, SendSignal::name,
                           Resolve::name,     Migrate::name,      StartJob::name,      AttachJob::name,
                           DetachJob::name,   InterruptJob::name, WaitJob::name,       ListJobs::name,
                           StreamFrame::name, ClientStops::name,  ExplainJob::name,    ListUnwritten::name,
                           FindWriter::name};
constexpr int max_steps = 32;

// A job to aim at, which writes, reads, and has a child on the other node.
JobId start_target(FrameClient& owner) {
  const std::string script = "(migrate 2; echo a; sleep 9) & echo b; read x; wait";
  const CallId run = owner.start(StartJob{.launch = shell_text(script)});
  return std::get<Attached>(*owner.await<JobEvent>(run, AnswerFrame::Kind::item)).job;
}

// The fuzzer could never guess a job's ID, so a byte stands for it.
std::string with_id(std::string body, char byte, JobId job) {
  const std::size_t mark = body.find(byte);
  return mark == std::string::npos ? body : body.replace(mark, 1, encode(job));
}

void play(FuzzedDataProvider input) {
  ServedCluster cluster(2);
  std::array<FrameClient, 3> clients{FrameClient(cluster, NodeId{1}), FrameClient(cluster, NodeId{2}),
                                     FrameClient(cluster, NodeId{1}, Uid{1001})};
  const JobId job = start_target(clients[0]);
  // None of those clients is this user's, so nothing that they send may touch this job.
  FrameClient victim(cluster, NodeId{2}, Uid{1002});
  const CallId victims_run =
      victim.start(StartJob{.launch = shell_text("(migrate 1; sleep 0.3; exit 7) & wait $!")});
  const JobId victims = std::get<Attached>(*victim.await<JobEvent>(victims_run, AnswerFrame::Kind::item)).job;
  for (int step = 1; step <= max_steps && input.remaining_bytes() > 0; ++step) {
    FrameClient& client = clients[input.ConsumeIntegralInRange<std::size_t>(0, clients.size() - 1)];
    const auto action = input.ConsumeIntegralInRange<std::size_t>(0, names.size() + 2);
    if (action < names.size()) {
      std::string body = with_id(with_id(input.ConsumeRandomLengthString(), '\xfe', job), '\xfd', victims);
      if (names[action] == StreamFrame::name) body = encode(body);
      const bool is_notice = names[action] == StreamFrame::name;
      client.send(encode(RequestFrame{
          .call = is_notice ? no_call : CallId(100 + step), .name = names[action], .body = body}));
    } else if (action == names.size()) {
      client.send(input.ConsumeRandomLengthString());
    } else if (action == names.size() + 1) {
      client.vanish();
    } else {
      cluster.run_for(input.ConsumeIntegral<std::uint8_t>() * 5ms);
    }
  }
  cluster.run_for(50ms);
  FrameClient bystander(cluster, NodeId{1});
  INVARIANT(bystander.await<Done>(bystander.start(Ping{}), AnswerFrame::Kind::reply), "the node is stuck");
  const auto ended = victim.await<Status>(victims_run, AnswerFrame::Kind::reply);
  INVARIANT(ended == Status::exited(7), "one user has harmed the job of another");
}

}  // namespace
}  // namespace vproc::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vproc::test::play(FuzzedDataProvider(data, size));
  return 0;
}
