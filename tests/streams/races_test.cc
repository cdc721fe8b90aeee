// Races too narrow for random schedules to find, played message by message.
#include <gtest/gtest.h>

#include <climits>
#include <map>
#include <set>

#include "sim/shells/memory_devices.h"
#include "streams/holder/descriptions.h"
#include "streams/home/handover.h"
#include "streams/home/recovery.h"

namespace vproc::streams {
namespace {

struct Part {
  explicit Part(NodeId node) : roster({node, 1}) {}
  Timers timers;
  Roster roster;
  Post post{roster, timers};
  Barrier barrier{roster, timers, post};
  Homes homes{roster, timers, post, barrier, 1 << 20};
  Handover handover{roster, timers, post, barrier, homes, no_files(), nullptr};
  Arbiter arbiter{roster, post, barrier};
  Recovery recovery{roster, post,       barrier,
                    homes,  no_files(), [this] { return holdings.assurances_of_dead_homes(); }};
  Holdings holdings{roster, timers, post, barrier, homes};
  Descriptions descriptions{homes, holdings};
};

class Races : public testing::Test {
 protected:
  using Wire = std::pair<int, int>;

  Races() { install({1, {member(1), member(2), member(3), member(4)}}); }
  static Member member(int number) { return {static_cast<NodeId>(number), 1}; }
  Part& node(int number) { return nodes.try_emplace(number, static_cast<NodeId>(number)).first->second; }

  void install(const View& view) {
    for (const Member& each : view.members) node(number_of(each.node)).roster.install(view);
    deliver();
  }

  // Delivers everything, except on the wires that are `held`.
  void deliver() {
    for (int round = 0; round < 10; ++round) {
      for (auto& [from, part] : nodes) {
        part.post.deliver_local();
        part.post.flush([&, from = from](NodeId to, const std::string& batch) {
          wires[{from, number_of(to)}] += batch;
        });
      }
      for (auto& [wire, batches] : wires) {
        if (!held.contains(wire))
          node(wire.second).post.deliver(node(wire.first).roster.self(), std::exchange(batches, {}));
      }
    }
  }

  Stream copy_to(int number, const Stream& stream) {
    std::string bytes;
    Writer image(bytes);
    Descriptions::save(image, stream);
    Reader in(bytes);
    return node(number).descriptions.restore(in);
  }

  std::shared_ptr<Call> ask(int number, const Stream& stream, Operation operation) {
    auto call = std::make_shared<Call>();
    call->task = {std::move(operation), Task::Stage::in_flight};
    call->stream = stream;
    call->wake = [] {};
    node(number).holdings.ask(call, static_cast<Holding&>(*stream).waiters);
    deliver();
    return call;
  }

  std::map<int, Part> nodes;
  std::map<Wire, std::string> wires;
  std::set<Wire> held;
};

TEST_F(Races, ADeadNodeCountsAsAWriterUntilTheOneItSentAwayIsKnown) {
  auto [in, out] = node(2).descriptions.make_pipe();
  const Stream on_three = copy_to(3, out);
  deliver();
  out.reset();

  held = {{4, 2}};
  Stream on_four = copy_to(4, on_three);
  install({2, {member(1), member(2), member(4)}});
  EXPECT_EQ(ask(2, in, Read{9})->task.stage, Task::Stage::blocked);

  held.clear();
  ask(4, on_four, Write{"data"});
  on_four.reset();
  EXPECT_EQ(ask(2, in, Read{9})->result.data, "data");
  EXPECT_EQ(ask(2, in, Read{9})->task.stage, Task::Stage::done);
}

// The pipe follows its reader from node 1 to node 2 and back, while node 1 hears nothing from node 3.
class ReturningHome : public Races {
 protected:
  ReturningHome() {
    Stream out;
    std::tie(reader, out) = node(1).descriptions.make_pipe();
    on_three = copy_to(3, out);
    on_four = copy_to(4, out);
    deliver();
    held = {{3, 1}};
  }

  void move_reader(int from, int to) {
    Stream left = std::exchange(reader, copy_to(to, reader));
    deliver();
    left.reset();
    node(from).handover.evacuate([] { return no_node; });
    deliver();
    ASSERT_EQ(node(to).homes.all().size(), 1);
  }

  Task::Stage read_once_all_has_arrived() {
    on_four.reset();
    held.clear();
    deliver();
    return ask(1, reader, Read{9})->task.stage;
  }

  Stream reader, on_three, on_four;
};

TEST_F(ReturningHome, TakesNoOldReleaseForTheEndOfALaterHolding) {
  on_three.reset();
  held.insert({1, 3});
  move_reader(1, 2);
  on_three = copy_to(3, on_four);
  move_reader(2, 1);
  EXPECT_EQ(read_once_all_has_arrived(), Task::Stage::blocked);
  on_three.reset();
  EXPECT_EQ(read_once_all_has_arrived(), Task::Stage::done);
}

TEST_F(ReturningHome, KeepsNoEndOpenForAnOldHold) {
  on_three.reset();
  on_three = copy_to(3, on_four);
  move_reader(1, 2);
  on_three.reset();
  move_reader(2, 1);
  held.clear();
  deliver();
  EXPECT_EQ(read_once_all_has_arrived(), Task::Stage::done);
}

// A redirected release goes by post even to its own node, where a Hold takes effect at once.
TEST_F(Races, AReleaseThatIsRedirectedToItsOwnNodeEndsNoLaterHolding) {
  auto [in, out] = node(1).descriptions.make_pipe();
  Stream on_two = copy_to(2, in), on_three = copy_to(3, in);
  const Stream writer = copy_to(4, out);
  deliver();
  in.reset();
  out.reset();
  node(1).homes.exposure().expose(*node(1).homes.all().begin()->second);
  deliver();

  held = {{2, 1}};
  on_two.reset();
  node(1).handover.evacuate([] { return no_node; });
  deliver();
  held = {{1, 2}};
  deliver();
  node(2).post.deliver(node(1).roster.self(), std::exchange(wires[{1, 2}], {}));
  on_two = copy_to(2, on_three);
  on_three.reset();
  held.clear();
  deliver();
  ask(4, writer, Write{"data"});
  EXPECT_EQ(ask(2, on_two, Read{9})->result.data, "data");
}

TEST_F(Races, AHoldThatWaitedForAMoveUntilItsNodeDiedKeepsNoEndOpen) {
  auto [in, out] = node(1).descriptions.make_pipe();
  Stream on_two = copy_to(2, in), writer = copy_to(3, out);
  const Stream reader = copy_to(3, in);
  deliver();
  node(1).homes.exposure().expose(*node(1).homes.all().begin()->second);
  deliver();
  in.reset();
  out.reset();
  node(1).handover.evacuate([] { return no_node; });
  deliver();

  held = {{2, 3}};
  on_two.reset();
  node(2).handover.evacuate([] { return no_node; });  // The new view makes node 3 refuse it.
  const Stream on_four = copy_to(4, writer);
  deliver();
  install({2, {member(1), member(2), member(3)}});
  held.clear();
  deliver();
  writer.reset();
  EXPECT_EQ(ask(3, reader, Read{9})->task.stage, Task::Stage::done);
}

TEST_F(Races, ADamagedImageMayNameAnEndThatIsYetToBeMade) {
  Reference next = static_cast<Holding&>(*node(2).descriptions.make_pipe().second).reference;
  ++next.end.stream.serial;
  Stream impostor = node(2).holdings.share(next);
  const auto [in, out] = node(2).descriptions.make_pipe();
  ASSERT_EQ(static_cast<Holding&>(*out).reference.end, next.end);
  impostor.reset();
  EXPECT_EQ(ask(2, in, Read{9})->task.stage, Task::Stage::blocked) << "the true end is still open";
}

TEST_F(Races, ASilentHomeHoldsUpOnlyTheArrivalsThatUseIt) {
  const auto [silent, unused] = node(1).descriptions.make_pipe();
  const auto [sound, spare] = node(2).descriptions.make_pipe();
  held = {{3, 1}};
  std::vector<Stream> copies;
  std::string landed;
  for (const auto& [name, stream] : {std::pair('a', silent), {'b', sound}, {'c', silent}}) {
    const auto confirm = node(3).holdings.watch([&, &end = stream] { copies.push_back(copy_to(3, end)); });
    confirm([&landed, arrival = name] { landed += arrival; });
  }
  deliver();
  EXPECT_EQ(landed, "b");
  held.clear();
  deliver();
  EXPECT_EQ(landed, "bac");
}

TEST_F(Races, AReaderToldToWaitByAFormerHomeAsksTheNewOne) {
  auto [in, out] = node(1).descriptions.make_pipe();
  Stream on_two = copy_to(2, in);
  const Stream on_three = copy_to(3, in), writer = copy_to(4, out);
  deliver();
  node(1).homes.exposure().expose(*node(1).homes.all().begin()->second);  // So that no move waits for node 3.
  deliver();
  in.reset();
  out.reset();

  held = {{1, 3}};
  const auto read = ask(3, on_three, Read{9});
  node(1).handover.evacuate([] { return no_node; });
  deliver();
  on_two.reset();
  node(2).handover.evacuate([] { return no_node; });  // Its news overtakes node 1's reply.
  deliver();
  held.clear();
  deliver();
  EXPECT_EQ(read->task.stage, Task::Stage::ready);
}

// The warning follows the word to wait on one wire, so news of the move cannot overtake that.
TEST_F(Races, AnAssuredReaderThatIsToldToWaitKeepsItsHomeUntilItHasHeard) {
  auto [in, out] = node(1).descriptions.make_pipe();
  const Stream on_two = copy_to(2, in), on_three = copy_to(3, in), writer = copy_to(4, out);
  deliver();
  ASSERT_TRUE(static_cast<Holding&>(*on_three).is_assured());
  in.reset();
  out.reset();

  held = {{1, 3}};
  const auto read = ask(3, on_three, Read{9});
  node(1).handover.evacuate([] { return no_node; });
  deliver();
  EXPECT_TRUE(node(2).homes.all().empty());
  held.clear();
  deliver();
  EXPECT_TRUE(node(1).homes.all().empty());
  EXPECT_EQ(read->task.stage, Task::Stage::blocked);
  EXPECT_TRUE(static_cast<Holding&>(*on_three).waiters.empty()) << "the new home knows of no waiters";
}

// Node 4 has never had an answer, and so counts as assured. Node 3 is told of its read.
TEST_F(Races, ANewcomerWhoseFirstAnswerWasLostWithTheHomeSeesNoEndOfFile) {
  auto [in, out] = node(1).descriptions.make_pipe();
  const Stream on_three = copy_to(3, in), on_four = copy_to(4, in);
  Stream writer = copy_to(2, out);
  deliver();
  ask(2, writer, Write{"data\n"});
  writer.reset();

  held = {{1, 4}};
  const auto read = ask(4, on_four, Read{9});
  node(1).homes.exposure().look_early(*node(1).homes.all().begin()->second);
  deliver();
  ASSERT_TRUE(static_cast<Holding&>(*on_three).is_assured());
  install({2, {member(2), member(3), member(4)}});
  EXPECT_EQ(read->result.error, lost_answer);
}

TEST_F(Races, AReaderThatMovesInMidWriteIsAssuredOnlyOnceThePipeHasBeenDry) {
  auto [in, out] = node(1).descriptions.make_pipe();
  const Stream on_two = copy_to(2, in);
  deliver();
  ask(1, out, Write{"half"});
  ask(2, on_two, Read{4});
  const Stream on_three = copy_to(3, on_two);
  deliver();
  EXPECT_FALSE(static_cast<Holding&>(*on_three).is_assured());
  ask(3, on_three, Read{4});
  EXPECT_TRUE(static_cast<Holding&>(*on_three).is_assured());
}

// Otherwise the home could die with that reader still assured, which would take the rest for an end of file.
TEST_F(Races, AReadThatSplitsAWriteIsAnsweredOnlyOnceOtherReadersAreWarned) {
  auto [in, out] = node(1).descriptions.make_pipe();
  const Stream on_two = copy_to(2, in), on_three = copy_to(3, in);
  deliver();
  auto write = std::make_shared<Call>(
      Call{.task = {Write{"12345678\n"}, Task::Stage::in_flight}, .stream = out, .caller = Pid{7, 1}});
  node(1).holdings.ask(write, static_cast<Holding&>(*out).waiters);
  held = {{1, 3}};
  const auto read = ask(2, on_two, Read{4});
  ASSERT_TRUE(static_cast<Holding&>(*on_three).is_assured());
  EXPECT_EQ(read->task.stage, Task::Stage::in_flight);
  held.clear();
  deliver();
  EXPECT_FALSE(static_cast<Holding&>(*on_three).is_assured());
  EXPECT_EQ(read->result.data, "1234");
}

// A dead node stands for unknown readers, which come and go while a slow writer's credit is being recalled.
TEST_F(Races, NoCreditEscapesARecallThatIsUnderWay) {
  auto [in, out] = node(1).descriptions.make_pipe();
  const Stream slow = copy_to(2, out), quick = copy_to(3, out), lost = copy_to(4, in);
  Stream reader = copy_to(3, in);
  deliver();
  in.reset();
  const auto write_for_credit = [this](int number, const Stream& stream) {
    static_cast<Holding&>(*stream).window = chunk_size;
    ask(number, stream, Write{"line\n"});
  };
  write_for_credit(2, slow);

  held = {{2, 1}, {2, 3}};
  install({2, {member(1), member(2), member(3)}});
  reader.reset();
  deliver();
  reader = copy_to(3, lost);
  deliver();
  write_for_credit(3, quick);
  reader.reset();
  deliver();
  held.clear();
  deliver();
  EXPECT_EQ(node(3).holdings.unanswered(), 0) << "its closes have been answered";
}

TEST_F(Races, ANodeWhosePipesHoldTooMuchShrinksThemAndRefusesLongTexts) {
  Descriptions& streams = node(1).descriptions;
  const std::string big(1 << 20, 'x');
  Stream hog = streams.make_text(big);
  EXPECT_EQ(streams.make_text(big), nullptr);
  EXPECT_NE(streams.make_text("short"), nullptr);
  const auto [in, out] = streams.make_pipe();
  EXPECT_EQ(ask(1, out, Write{big})->result.count, PIPE_BUF);
  hog.reset();
  EXPECT_EQ(ask(1, out, Write{big})->result.count, chunk_size);
}

TEST(ClientRaces, AWordToTryAgainThatWasLostWithTheConnectionIsRepeated) {
  sim::MemoryDevices devices;
  devices.is_input_closed = false;
  std::string sent;
  ClientStreams client(devices, [&](const std::string& frame) { sent += frame; });
  const Incarnation node{NodeId{1}, 1};
  const std::string request =
      encode(FrameToClient{node, encode(ClientRequest{.token = 1, .operation = Read{9}})});
  const std::string wait_then_retry =
      encode(FrameFromClient{node, Reply{1, {.error = EAGAIN}}}) + encode(FrameFromClient{node});

  client.receive(request);
  devices.input = "data";
  client.on_ready();
  EXPECT_EQ(std::exchange(sent, {}), wait_then_retry);
  client.receive(request);
  EXPECT_EQ(sent, wait_then_retry);
}

}  // namespace
}  // namespace vproc::streams
