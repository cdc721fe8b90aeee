#include "cli/cluster/etcd_member.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <boost/algorithm/string/split.hpp>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/timers.h"
#include "cli/cluster/plan.h"
#include "etcd/connection.h"
#include "etcd/messages.h"

namespace vproc::cli {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr Duration patience = 30s;

// Also enters the folder, since the paths in the configuration start from there and a socket's must be short.
Json config_of(const Folder& folder, Server member) {
  std::error_code ignored;
  fs::current_path(folder.secret(""), ignored);
  Json config = Json::parse(net::read_file(member.config_name()).value_or(""), nullptr, false);
  return config.is_object() ? config : Json::object();
}

// Where the other members take calls.
std::vector<std::string> others_of(const Json& config) {
  std::vector<std::string> members, urls;
  boost::split(members, config.value("initial-cluster", ""), [](char c) { return c == ','; });
  for (const std::string& member : members) {
    const std::string peer_url = member.substr(member.find('=') + 1);
    if (peer_url != config.value("listen-peer-urls", "")) urls.push_back(client_url_beside(peer_url));
  }
  return urls;
}

fs::path mark_of(const Folder& folder, Server member) { return folder.secret(member.name() + ".joined"); }

// A member's starts are counted twice, in its data and beside it. A copy that is put back has fewer.
fs::path count_beside(const Folder& folder, Server member) {
  return folder.secret(member.name() + ".starts");
}
fs::path count_within(const Json& config) { return fs::path(config.value("data-dir", "")) / "starts"; }

std::uint64_t read_count(const fs::path& path) {
  return std::strtoull(net::read_file(path).value_or("").c_str(), nullptr, 10);
}

Outcome<> count_and_start(const Folder& folder, Server member, const Json& config) {
  const fs::path within = count_within(config), beside = count_beside(folder, member);
  ::mkdir(within.parent_path().c_str(), 0700);
  const std::string count = fmt::format("{}\n", read_count(beside) + 1);
  return net::write_file(within, count, 0600)
      .and_then([&] { return net::write_file(beside, count, 0600); })
      .and_then([&] { return folder.start(member); });
}

std::optional<std::string> call(const std::string& url, const etcd::Request& request) {
  const auto endpoint = etcd::Endpoint::parse(url);
  if (!endpoint) return std::nullopt;
  const auto tls = etcd::load_credentials("etcd.crt", "etcd.crt", "etcd.key");  // Only a farm has them.
  if (!tls && endpoint->kind == etcd::Endpoint::Kind::https) return std::nullopt;
  boost::asio::io_context loop;
  std::optional<std::string> answer;
  etcd::Connection connection(loop, *endpoint, tls.value_or(nullptr));
  connection.call(request, [&](const etcd::Outcome& body) {
    if (body) answer = *body;
    loop.stop();
  });
  loop.run_for(3s);
  return answer;
}

using Listed = std::optional<etcd::Seat>;

// Takes steps until one says that all is done. Each is chosen afresh from what another member has on its
// list (if anything), since an unanswered call may have taken effect.
bool pursue(const Json& config,
            const std::function<bool(const std::string& helper, const Listed& listed)>& step) {
  for (const Instant deadline = net::now() + patience; net::now() < deadline;
       std::this_thread::sleep_for(100ms)) {
    for (const std::string& helper : others_of(config)) {
      // A list is the helper's own, and may be old unless it has just caught up.
      if (!call(helper, etcd::range_request("", {"nothing"}))) continue;
      const auto list = etcd::parse_member_list(call(helper, etcd::member_list_request()).value_or(""));
      if (!list) continue;
      Listed listed;
      for (const etcd::Seat& seat : *list) {
        if (seat.peer_url == config.value("listen-peer-urls", "")) listed = seat;
      }
      if (step(helper, listed)) return true;
    }
  }
  return false;
}

}  // namespace

Outcome<> note_joined(const Folder& folder, Server member) {
  return net::write_file(mark_of(folder, member), "", 0600);
}

bool has_lost_disk(const Folder& folder, Server member) {
  std::error_code ignored;
  if (!exists(mark_of(folder, member), ignored)) return false;
  const Json config = config_of(folder, member);
  return !others_of(config).empty() &&
         !exists(fs::path(config.value("data-dir", "")) / "member/wal", ignored);
}

Outcome<> start_etcd_member(const Folder& folder, Server member) {
  if (has_lost_disk(folder, member)) return replace_etcd_member(folder, member);
  const Json config = config_of(folder, member);
  const std::uint64_t starts = read_count(count_within(config));  // None in what etcd's own tools restore.
  if (!others_of(config).empty() && starts != 0 && starts < read_count(count_beside(folder, member))) {
    return net::failure(
        fmt::format("{0}'s disk is an old copy: run `vp cluster restart --wipe {0}` while the other members "
                    "run. If all were put back together, delete {1} instead",
                    member.name(), count_beside(folder, member).native()));
  }
  return count_and_start(folder, member, config);
}

Outcome<> replace_etcd_member(const Folder& folder, Server member) {
  Json config = config_of(folder, member);
  if (others_of(config).empty())
    return net::failure(fmt::format("{} has the only copy of the data", member.name()));
  const auto admit = [&](const std::string& helper, const Listed& listed) {
    if (!listed) {
      call(helper, etcd::add_learner_request(config.value("listen-peer-urls", "")));
    } else if (listed->has_run) {
      call(helper, etcd::remove_member_request(listed->id));
    }
    return listed && !listed->has_run;
  };
  const auto promote = [](const std::string& helper, const Listed& listed) {
    if (!listed) return false;
    if (!listed->is_learner) return true;
    call(helper, etcd::promote_member_request(listed->id));  // Refused until it has caught up.
    return false;
  };

  if (!pursue(config, admit)) {
    return net::failure(
        fmt::format("{} can start with an empty disk only while both other members run", member.name()));
  }
  std::error_code ignored;
  fs::remove_all(config.value("data-dir", ""), ignored);
  config["initial-cluster-state"] = "existing";
  auto started = net::write_file(member.config_name(), config.dump(2), 0600).and_then([&] {
    return count_and_start(folder, member, config);
  });
  if (!started || pursue(config, promote)) return started;
  return net::failure(fmt::format(
      "{0} has not caught up, and has no vote; try `vp cluster restart --wipe {0}`", member.name()));
}

bool has_caught_up(const Folder& folder, Server member) {
  return call(config_of(folder, member).value("advertise-client-urls", ""),
              etcd::range_request("", {"nothing"}))
      .has_value();
}

}  // namespace vproc::cli
