// Three nodes with shells and streams, whose every packet passes through a function.
#pragma once

#include <array>
#include <memory>

#include "node/node.h"
#include "shell/host.h"

namespace vproc {

class Trio {
 public:
  struct Station {
    Station(NodeId id, NodeDriver driver)
        : node({id, 1}, {}, std::move(driver)),
          streams(node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(), no_files()),
          shell(node.timers(), streams, node.room(), nullptr, {.max_process_bytes = 1 << 20}) {
      node.kernel().add_host(HostKind::shell, shell);
    }
    ~Station() { node.kernel().destroy_pprocs(); }

    Node node;
    Streams streams;
    ShellHost shell;
  };

  Trio() {
    for (std::size_t i = 0; i < stations_.size(); ++i) {
      const auto id = static_cast<NodeId>(i + 1);
      view.members.push_back({id, 1});
      stations_[i] =
          std::make_unique<Station>(id, NodeDriver{.has_lease = [this, id] { return has_lease(id); },
                                                   .spell_ends = [this] { return spell_ends(); },
                                                   .transmit =
                                                       [this](NodeId to, std::string_view packet) {
                                                         at(to).node.receive(tamper(std::string(packet)));
                                                       }});
    }
    for (const auto& station : stations_) station->node.install(view);
    run(10, 1ms);
  }

  Station& at(NodeId id) { return *stations_.at(number_of(id) - 1); }

  void start(NodeId id, const std::string& script) {
    Station& station = at(id);
    station.node.submit([&station, script] {
      station.node.kernel()
          .start_job({}, station.shell.start({.arguments = {"vsh", "-c", script}, .directory = "/"}))
          .value();
    });
  }

  void run(int steps, Duration step) {
    for (; steps > 0; --steps) {
      now_ += step;
      for (const auto& station : stations_) {
        if (station->node.next_deadline().value_or(Instant::max()) <= now_) station->node.turn(now_);
      }
    }
  }

  View view{.number = 1};
  std::function<bool(NodeId)> has_lease = [](NodeId) { return true; };
  std::function<bool()> spell_ends = [] { return false; };
  std::function<std::string(std::string packet)> tamper = std::identity();

 private:
  std::array<std::unique_ptr<Station>, 3> stations_;
  Instant now_{};
};

}  // namespace vproc
