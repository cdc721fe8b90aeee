// Links on a few nodes, joined by a network that the test controls.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "link/links.h"

namespace vproc {

struct Note {
  static constexpr std::string_view name = "Note";
  std::string text;
};

using Texts = std::vector<std::string>;

struct Station {
  Station(Incarnation self, const LinkOptions& options)
      : roster(self),
        post(roster, timers),
        links(roster, timers, post, options,
              {.catch_up = [this](ViewNumber view, NodeId) { asked_for = view; },
               .reaches = [this](NodeId) { return reaches; },
               .is_blocked = [this](NodeId peer) { return blocked.contains(peer); },
               .is_connected = [this](NodeId peer) { return connected.contains(peer); }}) {
    post.on<Note>([this](Incarnation from, Note note) { heard[from.node].push_back(std::move(note.text)); });
  }
  void install(const View& view) {
    roster.install(view);
    links.release_held();
  }

  Timers timers;
  Roster roster;
  Post post;
  Links links;
  std::map<NodeId, Texts> heard;
  std::set<NodeId> connected;  // By any packet that got through, either way.
  std::set<NodeId> blocked;
  ViewNumber asked_for = 0;
  bool reaches = false;
  bool stalled = false;  // Packets queue for it, as they do in a socket.
};

class LinksTest : public testing::Test {
 protected:
  void start(const LinkOptions& options = {}, std::uint16_t nodes = 4, int per_machine = 1) {
    for (std::uint16_t number = 1; number <= nodes; ++number)
      view.members.push_back(
          {.node = NodeId{number}, .since = 1, .machine = std::to_string((number - 1) / per_machine + 1)});
    for (const Member& member : view.members)
      stations.try_emplace(member.node, Incarnation{member.node, 1}, options).first->second.install(view);
  }
  Station& at(NodeId node) { return stations.at(node); }
  void send(NodeId from, NodeId to, std::string text) { at(from).post.send(to, Note{std::move(text)}); }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      for (auto& [node, station] : stations) {
        if (!station.stalled) turn(node, station);
      }
    }
  }

  void turn(NodeId node, Station& station) {
    station.timers.set_now(now);
    auto& inbox = inboxes[node];
    while (!inbox.empty() && inbox.begin()->first <= now)
      station.links.receive(inbox.extract(inbox.begin()).mapped());
    station.timers.fire_due();
    station.links.flush();
    station.links.outgoing().drain([&](NodeId hop, std::string_view packet) {
      for (int copies = 1 + chance(repeats); copies > 0; --copies) {
        if (cut.contains({node, hop}) || chance(loss)) continue;
        inboxes[hop].emplace(now + 1ms * (1 + random() % jitter), packet);
        station.connected.insert(hop);
        at(hop).connected.insert(node);
      }
      return true;
    });
  }

  bool chance(unsigned percent) { return random() % 100 < percent; }

  View view{.number = 1};
  std::map<NodeId, Station> stations;
  std::map<NodeId, std::multimap<Instant, std::string>> inboxes;
  std::set<std::pair<NodeId, NodeId>> cut;
  unsigned loss = 0, repeats = 0, jitter = 1;
  std::mt19937 random{1};
  Instant now{};
};

}  // namespace vproc
