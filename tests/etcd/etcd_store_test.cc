// The Store against real etcd: three members on Unix sockets, or one behind TLS.
#include "etcd/etcd_store.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/asio/ip/tcp.hpp>
#include <filesystem>
#include <fstream>
#include <thread>

#include "etcd/wal.h"

namespace vproc {
namespace {

class EtcdTest : public testing::Test {
 protected:
  void SetUp() override {
    folder = testing::TempDir() + "etcd-XXXXXX";
    ASSERT_NE(mkdtemp(folder.data()), nullptr);
  }
  void TearDown() override {
    while (!members.empty()) stop(members.begin()->first);
    std::filesystem::remove_all(folder);
  }

  bool shell(const std::string& script) const {
    return std::system(fmt::format("cd {} && ({}) >>log 2>&1", folder, script).c_str()) == 0;
  }
  // etcd takes a Unix socket's URL to be host:port, and names the file so.
  void start(int member, const std::string& flags) {
    const std::string command = fmt::format(
        "cd {0} && rm -f peer:{1} client:{1} && exec etcd --name m{1} --data-dir m{1} --listen-peer-urls "
        "unix://peer:{1} "
        "--initial-advertise-peer-urls unix://peer:{1} {2} >>log 2>&1",
        folder, member, flags);
    if ((members[member] = fork()) != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
    _exit(127);
  }
  void start_one_of_three(int member, const std::string& state = "new") {
    start(member,
          fmt::format("--listen-client-urls unix://client:{0} --advertise-client-urls unix://client:{0} "
                      "--initial-cluster m1=unix://peer:1,m2=unix://peer:2,m3=unix://peer:3 "
                      "--initial-cluster-state {1}",
                      member, state));
  }
  void start_three() {
    for (const int member : {1, 2, 3}) {
      start_one_of_three(member);
      options.endpoints.push_back(fmt::format("unix:{}/client:{}", folder, member));
    }
    open();
    put("ready", "yes");
    ASSERT_TRUE(eventually([&] { return shell("ls client:1 client:2 client:3"); }));
  }
  void stop(int member) {
    kill(members.at(member), SIGKILL);
    waitpid(members.extract(member).mapped(), nullptr, 0);
  }
  void open() { store = std::move(open_etcd_store(io, options).value()); }

  template <class T, class Call>
  Result<T> await(Call call) {
    std::optional<Result<T>> answer;
    call([&](Result<T> given) { answer = std::move(given); });
    EXPECT_FALSE(answer) << "answered from inside the call";
    for (io.restart(); !answer;) io.run_one();
    return *answer;
  }
  Result<bool> commit(const Store::Transaction& transaction) {
    return await<bool>([&](auto done) { store->commit(transaction, done); });
  }
  Result<Store::Entries> read(const std::string& prefix) {
    return await<Store::Entries>([&](auto done) { store->read(prefix, done); });
  }
  static bool eventually(const std::function<bool()>& attempt) {
    for (const auto end = std::chrono::steady_clock::now() + 60s; !attempt();
         std::this_thread::sleep_for(100ms)) {
      if (std::chrono::steady_clock::now() > end) return false;
    }
    return true;
  }
  void put(const std::string& key, const std::string& value) {
    ASSERT_TRUE(eventually([&] { return commit({.writes = {{key, value}}}).has_value(); }));
  }
  Store::Entries get(const std::string& prefix) {
    Result<Store::Entries> entries;
    EXPECT_TRUE(eventually([&] { return (entries = read(prefix)).has_value(); }));
    return entries.value_or(Store::Entries{});
  }

  std::string folder;
  std::map<int, pid_t> members;
  boost::asio::io_context io;
  EtcdOptions options;
  std::unique_ptr<Store> store;
};

TEST_F(EtcdTest, TransactionsCompareAndSwapAnyBytes) {
  start_three();
  options.timeout = 30s;  // So that no attempt is repeated, and every refusal is definite.
  open();
  const std::string bytes = std::string("\0\xff\n\"", 4) + std::string(200'000, 'x');
  const Store::Transaction create{.expected = {{"a/1", std::nullopt}},
                                  .writes = {{"a/1", bytes}, {"a/2", ""}}};
  EXPECT_EQ(commit(create), true);
  EXPECT_EQ(commit(create), false);
  EXPECT_EQ(get("a/"), (Store::Entries{{"a/1", bytes}, {"a/2", ""}}));
  EXPECT_EQ(commit({.expected = {{"a/1", bytes}, {"a/2", "other"}}, .writes = {{"a/1", std::nullopt}}}),
            false);
  EXPECT_EQ(commit({.expected = {{"a/1", bytes}, {"a/2", ""}}, .writes = {{"a/1", std::nullopt}}}), true);
  EXPECT_EQ(get("a"), (Store::Entries{{"a/2", ""}}));

  options.prefix = "/another/";
  open();
  EXPECT_TRUE(get("").empty());
}

TEST_F(EtcdTest, TheEndOfALogIsFoundInAnyFileAndBeforeATornRecord) {
  start(1,
        "--listen-client-urls unix://client:1 --advertise-client-urls unix://client:1 "
        "--initial-cluster m1=unix://peer:1");
  options.endpoints = {fmt::format("unix:{}/client:1", folder)};
  options.timeout = 30s;
  open();
  const auto log = [&] { return etcd::read_log_end(folder + "/m1"); };
  const auto etcd_reports = [&](etcd::LogPosition end) {
    return shell(fmt::format(R"(etcdctl --endpoints unix://client:1 endpoint status -w json |
                                grep '"raftIndex":{},"raftTerm":{},')",
                             end.index, end.term));
  };
  put("small", "");
  for (const auto first = log().file;;) {  // Until a new file has been begun, with no entry in it yet.
    std::filesystem::directory_iterator files(first.parent_path());
    if (std::ranges::count_if(files, [](const auto& file) { return file.path().extension() == ".wal"; }) > 1)
      break;
    put("large", std::string(1'000'000, 'x'));
  }
  const etcd::LogPosition before = log().position;
  EXPECT_TRUE(etcd_reports(before));
  put("last", "words");
  EXPECT_TRUE(etcd_reports(log().position));
  stop(1);

  std::fstream file(log().file, std::ios::in | std::ios::out | std::ios::binary);
  std::string beginning(4096, '\0');
  file.read(beginning.data(), std::ssize(beginning));
  file.seekp(static_cast<std::streamoff>(beginning.find("words"))).put('\0').flush();
  EXPECT_EQ(log().position, before);
}

TEST_F(EtcdTest, AllPagesAreAsOfTheFirst) {
  start_three();
  const Store::Entries before{{"a/1", "1"}, {"a/10", "2"}, {"a/2", "3"}, {"a/3", "4"}, {"a/4", "5"}};
  for (const auto& [key, value] : before) put(key, value);
  put("b", "outside");
  Store::Entries found;
  Store::Range range{.prefix = "a/", .limit = 2};
  for (const std::size_t size : {2, 2, 1}) {
    Result<Store::Page> page;
    ASSERT_TRUE(eventually([&] {
      return (page = await<Store::Page>([&](auto done) { store->read_page(range, done); })).has_value();
    }));
    EXPECT_EQ(page->entries.size(), size);
    found.merge(page->entries);
    range.from = page->next;
    put("a/4", "later");
    put("a/5", "later");
  }
  EXPECT_FALSE(range.from);
  EXPECT_EQ(found, before);
}

TEST_F(EtcdTest, AnyOneMemberMayHangAndNoCommitThatWasMadeIsCalledRefused) {
  start_three();
  int counter = 0;
  put("counter", "0");
  for (const auto& [member, pid] : members) {
    kill(pid, SIGSTOP);
    for (const int goal = counter + 5; counter < goal;) {
      const Result<bool> made =
          commit({{{"counter", std::to_string(counter)}}, {{"counter", std::to_string(counter + 1)}}});
      const int stored = std::stoi(get("counter").at("counter"));
      EXPECT_TRUE(!made || stored == counter + 1);
      counter = stored;
    }
    kill(pid, SIGCONT);
  }
}

TEST_F(EtcdTest, AWriterFollowsTheLeaderAndNeedsNoOtherMemberToPassItsCommitsOn) {
  start_three();
  options.timeout = 30s;  // So that a commit which went to a hung member would not be rescued in time.
  open();
  for (const int leader : {2, 3}) {
    ASSERT_TRUE(eventually([&] {
      return shell(
          fmt::format("ctl() {{ ETCDCTL_API=3 etcdctl --endpoints "
                      "unix://client:1,unix://client:2,unix://client:3 \"$@\"; }}; "
                      "ctl move-leader $(ctl member list | grep peer:{} | cut -d, -f1)",
                      leader));
    }));
    put("key", "tells of the new term");
    io.run_for(2s);
    kill(members.at(leader - 1), SIGSTOP);
    std::optional<Result<bool>> made;
    store->commit({.writes = {{"key", "value"}}}, [&](Result<bool> given) { made = given; });
    for (io.restart(); !made && io.run_one_for(10s) != 0;) {
    }
    ASSERT_TRUE(made && made->value_or(false));
    kill(members.at(leader - 1), SIGCONT);
  }
}

TEST_F(EtcdTest, OnlyAWriterKeepsItsConnection) {
  start_three();
  const std::unique_ptr<Store> writer = std::move(store);
  open();
  get("ready");
  io.run_for(5s);
  ASSERT_TRUE(shell("rm client:1 client:2 client:3"));
  EXPECT_EQ(read("ready"), fail(Error::unavailable));
  EXPECT_EQ(await<bool>([&](auto done) { writer->commit({.writes = {{"key", "value"}}}, done); }), true);
}

TEST_F(EtcdTest, WithoutAQuorumCallsFailRetryablyAndAfterARestartNothingIsLost) {
  start_three();
  stop(1);
  stop(2);
  EXPECT_EQ(commit({.writes = {{"key", "value"}}}), fail(Error::outcome_unknown));
  stop(3);
  EXPECT_EQ(read("ready"), fail(Error::unavailable));
  for (const int member : {1, 2, 3}) start_one_of_three(member);
  EXPECT_EQ(get("ready").at("ready"), "yes");
}

// The procedure in docs/operations.md.
TEST_F(EtcdTest, AMemberThatLostItsDiskRejoinsAsALearnerAndThenCarriesTheData) {
  start_three();
  stop(3);
  put("key", "written while it was away");
  const auto etcdctl = [&](const std::string& words) {
    return eventually([&] {
      return shell(
          "ctl() { ETCDCTL_API=3 etcdctl --endpoints unix://client:1 \"$@\"; }; "
          "id=$(ctl member list | grep peer:3 | cut -d, -f1); ctl member " +
          words);
    });
  };
  ASSERT_TRUE(etcdctl("remove $id && rm -r m3"));
  ASSERT_TRUE(etcdctl("add m3 --learner --peer-urls unix://peer:3"));
  start_one_of_three(3, "existing");
  ASSERT_TRUE(etcdctl("promote $id"));
  stop(1);
  options.endpoints = {options.endpoints[2]};
  open();
  EXPECT_EQ(get("key").at("key"), "written while it was away");
}

TEST_F(EtcdTest, OverTlsBothEndsMustProveThemselves) {
  const std::string make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
  ASSERT_TRUE(
      shell(fmt::format("{0} -subj /CN=ca -keyout ca.key -out ca.pem && "
                        "{0} -subj /CN=stranger -keyout stranger.key -out stranger.pem && "
                        "{0} -subj /CN=us -keyout us.key -out us.pem -CA ca.pem -CAkey ca.key "
                        "-addext subjectAltName=IP:127.0.0.1",
                        make)));
  using boost::asio::ip::tcp;
  const int port = tcp::acceptor(io, {boost::asio::ip::address_v4::loopback(), 0}).local_endpoint().port();
  const std::string url = fmt::format("https://127.0.0.1:{}", port);
  start(1,
        fmt::format("--listen-client-urls {0} --advertise-client-urls {0} --initial-cluster m1=unix://peer:1 "
                    "--client-cert-auth --trusted-ca-file ca.pem --cert-file us.pem --key-file us.key",
                    url));
  const auto present = [&](const std::string& endpoint, const std::string& ca, const std::string& name) {
    options = {
        {endpoint}, folder + "/" + ca + ".pem", folder + "/" + name + ".pem", folder + "/" + name + ".key"};
    options.timeout = 200ms;
    open();
  };
  present(url, "ca", "us");
  put("key", "value");
  present(url, "ca", "stranger");
  EXPECT_FALSE(read("key"));
  present(url, "stranger", "us");
  EXPECT_FALSE(read("key"));
  present(fmt::format("https://localhost:{}", port), "ca", "us");
  EXPECT_FALSE(read("key"));
}

TEST_F(EtcdTest, BadOptionsAreNamed) {
  EXPECT_FALSE(open_etcd_store(io, {}));
  EXPECT_NE(open_etcd_store(io, {{"etcd:2379"}}).error().find("'etcd:2379'"), std::string::npos);
  EXPECT_NE(open_etcd_store(io, {{"https://[::1]:2379"}, "missing.pem"}).error().find("missing.pem"),
            std::string::npos);
}

}  // namespace
}  // namespace vproc
