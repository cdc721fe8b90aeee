// A simulated cluster whose nodes serve clients, and a client that speaks to one in frames.
#pragma once

#include <map>

#include "daemon/client_services.h"
#include "jobs/receipts.h"
#include "memory_book.h"
#include "node/turn_store.h"
#include "sim/cluster/cluster.h"
#include "sim/shells/memory_files.h"

namespace vproc::test {

// What the nodes see outside the cluster.
struct Outside : Shelf {
  sim::Disk disk;
  bool clients_exist = false;  // For a node that is asked to look for one on its machine.
  bool keeps_receipts = false;
  std::map<NodeId, Duration> clock_errors;
};

struct Services {
  Services(sim::Cluster& cluster, Outside& outside, Node& node)
      : roster(node.roster()),
        kernel(node.kernel()),
        store(cluster.store(node.roster().here()), node),
        files(outside.disk, outside.disk, std::bind_front(&Node::submit, &node)),
        streams(node.roster(), node.timers(), node.post(), node.barrier(), kernel, files),
        ledger(node.roster(), node.timers(), node.post(), node.barrier(), kernel, store,
               {.wall_clock =
                    [&cluster, error = outside.clock_errors[node.roster().here()]] {
                      return std::chrono::floor<WallTime>(cluster.now() + error);
                    },
                .has_client = [&outside](std::uint64_t) { return outside.clients_exist; }}),
        directory(node.roster(), node.timers(), node.post(), [] { return std::vector<NodeRow>(); }),
        shell(node.timers(), streams, node.room(), nullptr,
              {.may_begin =
                   [this](Vproc& first, std::string_view folder, std::string_view script_copy) {
                     return clients.jobs().prerequisites().poll(first, folder, script_copy);
                   },
               .note_redo =
                   [this](const Vproc& need, std::string_view layer) {
                     return clients.jobs().met_redos().note(need, layer);
                   }}),
        scratch(node.roster(), node.timers(), node.post(), kernel, ledger, no_files(), "", 0),
        book(outside, node.timers()),
        clients(node, store, ledger, streams, directory, shell, scratch) {
    kernel.add_host(HostKind::shell, shell);
    kernel.hooks().wall_clock = [&cluster] { return cluster.now(); };
    clients.history().write_in(book);
    if (outside.keeps_receipts) receipts.emplace(kernel, ledger, files);
  }
  ~Services() { kernel.destroy_pprocs(); }

  const Roster& roster;
  Kernel& kernel;
  TurnStore store;
  sim::MemoryFiles files;
  Streams streams;
  Ledger ledger;
  NodeDirectory directory;
  ShellHost shell;
  ScratchFolders scratch;
  MemoryBook book;
  ClientServices clients;
  std::optional<Receipts> receipts;
};

class ServedCluster : public Outside, public sim::Cluster {
 public:
  explicit ServedCluster(const sim::ClusterOptions& options, Outside outside = {})
      : Outside(std::move(outside)),
        Cluster(options, [this](Node& node) { return std::make_shared<Services>(*this, *this, node); }) {}
  explicit ServedCluster(int nodes) : ServedCluster(sim::ClusterOptions{.nodes = nodes}) { await_ready(); }
};

inline client::Launch shell_text(std::string script) {
  return {.arguments = {"vsh", "-c", std::move(script)}, .directory = "/"};
}

class FrameClient {
 public:
  // What the node has done to this connection.
  struct Wire {
    std::vector<std::string> frames;
    std::size_t unread = 0;
    bool client_reads = true, node_reads = true, open = true;
  };

  FrameClient(sim::Cluster& cluster, NodeId node, Uid uid = Uid{1000})
      : cluster_(cluster),
        node_(node),
        session_(
            cluster.layers<Services>(node).clients.sessions().open({uid}, std::make_unique<Line>(wire))) {}

  void send(std::string frame) {
    input([frame = std::move(frame)](Session& session) { session.receive(frame); });
  }
  template <class Request>
  client::CallId start(const Request& request) {
    send(client::request_frame(++last_call_, request));
    return last_call_;
  }
  void let_ticket_lapse() {
    input([](Session& session) { session.restrictions.lapse = [] { return "lapsed"; }; });
  }
  void come_with_job_ticket(JobId job, client::ClientToken token) {
    let_ticket_lapse();
    input([=](Session& session) {
      session.restrictions.resumable = {job, static_cast<std::uint64_t>(token)};
    });
  }
  void vanish() { input(&Session::disconnected); }
  void resume_reading() {
    wire->client_reads = true;
    wire->unread = 0;
    input(&Session::drained);
  }

  // Runs the cluster until `call` has a frame of this kind.
  template <class Body>
  std::optional<Body> await(client::CallId call, client::AnswerFrame::Kind kind, Duration limit = 60s) {
    std::optional<Body> body;
    const auto has_come = [&] {
      for (const std::string& frame : wire->frames) {
        const auto answer = decode<client::AnswerFrame>(frame);
        if (!body && answer->call == call && answer->kind == kind) body = decode<Body>(answer->body);
      }
      return body.has_value();
    };
    cluster_.run_until(has_come, limit);
    return body;
  }

  const std::shared_ptr<Wire> wire = std::make_shared<Wire>();

 private:
  struct Line final : ClientLine {
    explicit Line(std::shared_ptr<Wire> to) : wire(std::move(to)) {}
    ~Line() override { wire->open = false; }
    void send(std::vector<std::string> frames) override {
      for (std::string& frame : frames) {
        if (!wire->client_reads) wire->unread += frame.size();
        wire->frames.push_back(std::move(frame));
      }
    }
    std::size_t unsent() const override { return wire->unread; }
    void set_reading(bool reading) override { wire->node_reads = reading; }
    std::shared_ptr<Wire> wire;
  };

  void input(std::function<void(Session&)> action) {
    cluster_.on(node_, [weak = session_, action = std::move(action)](Node&) {
      if (const auto session = weak.lock()) action(*session);
    });
  }

  sim::Cluster& cluster_;
  NodeId node_;
  std::weak_ptr<Session> session_;
  client::CallId last_call_ = client::no_call;
};

}  // namespace vproc::test
