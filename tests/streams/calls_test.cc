// Single calls, made as the host of real programs makes them.
#include <fcntl.h>
#include <sys/stat.h>

#include <climits>

#include "scripts.h"

namespace vproc::sim {
namespace {

// A process that does only what the test does for it.
struct Puppet final : Pproc {
  explicit Puppet(Vproc*& handle) : self(handle) {}
  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "puppet"; }
  void bind(Vproc& process) override { self = &process; }
  void run() override {}
  void save(Writer&, NodeId) override {}
  Vproc*& self;
};

class Calls : public testing::Test {
 protected:
  Calls() {
    farm.devices.on_terminal = true;
    farm.devices.is_input_closed = false;
    farm.start([&](Streams&, ShellHost&, Descriptors descriptors) {
      standard = std::move(descriptors);
      return std::make_unique<Puppet>(self);
    });
  }

  Streams& streams() { return farm.streams(NodeId{1}); }

  // Empty if the call is still waiting after a while.
  std::optional<IoResult> attempt(Io& io) {
    std::optional<IoResult> result;
    for (int turn = 0; turn < 20 && !result; ++turn) {
      farm.cluster().on(NodeId{1}, [&](Node&) { result = streams().poll(io, *self); });
      farm.cluster().run_for(5ms);
    }
    return result;
  }
  IoResult make(Io io) { return attempt(io).value_or(IoResult{.error = ETIMEDOUT}); }

  std::shared_ptr<Intake> take_ahead(const Stream& stream, Intake::Reach reach) {
    const Intake::Hooks hooks{[this](std::string_view block) { blocks.emplace_back(block); }, [](Debt) {}};
    std::shared_ptr<Intake> intake;
    farm.cluster().on(NodeId{1},
                      [&](Node&) { intake = streams().take_ahead(farm.job(), stream, reach, hooks); });
    farm.cluster().run_for(100ms);
    return intake;
  }
  void end(Intake& intake, std::uint64_t bytes_read) {
    farm.cluster().on(NodeId{1}, [&](Node&) { intake.end(bytes_read); });
    farm.cluster().run_for(100ms);
  }

  std::vector<std::string> blocks;  // That intakes have given.
  Vproc* self = nullptr;
  ShellCluster farm{{.nodes = 1}};
  Descriptors standard;
};

TEST_F(Calls, AwaitTakesNothingAndTellsDataFromTheEnd) {
  auto [in, out] = streams().make_pipe(farm.job());
  Io waiting = Io::await(in, Direction::in);
  EXPECT_FALSE(attempt(waiting));
  make(Io::write(out, "x"));
  EXPECT_EQ(attempt(waiting)->count, 0);
  out.reset();
  EXPECT_EQ(make(Io::await(in, Direction::in)).count, 0);
  EXPECT_EQ(make(Io::read(in, 9)).data, "x");
  EXPECT_EQ(make(Io::await(in, Direction::in)).count, 1);
}

TEST_F(Calls, AWriteThatMayNotWaitIsShortOrRefused) {
  const auto pipe = streams().make_pipe(farm.job());
  const IoResult first = make(Io::write(pipe.write_end, std::string(1 << 20, 'x')).without_waiting());
  EXPECT_EQ(std::pair(first.error, first.count), std::pair(0, std::uint64_t{64 << 10}));
  EXPECT_EQ(make(Io::write(pipe.write_end, "y").without_waiting()).error, EAGAIN);
  Io room = Io::await(pipe.write_end, Direction::out);
  EXPECT_FALSE(attempt(room));
  make(Io::read(pipe.read_end, PIPE_BUF));
  EXPECT_TRUE(attempt(room));
}

TEST_F(Calls, RoomThatAPollHasShownOutlastsTheOutputThatThePollOvertook) {
  farm.devices.room = 0;
  const auto pipe = streams().make_pipe(farm.job());
  const std::string page(PIPE_BUF, 'x'), flood(256 << 10, 'x');
  for (const Stream& out : {pipe.write_end, standard.get(1)}) {
    EXPECT_EQ(make(Io::await(out, Direction::out)).error, 0);
    farm.cluster().on(NodeId{1},
                      [&](Node&) { streams().write_behind(farm.job(), self->pid(), out, {flood}, false); });
    farm.cluster().run_for(100ms);
    EXPECT_EQ(make(Io::write(out, page)).count, PIPE_BUF);
    EXPECT_EQ(make(Io::write(out, page).without_waiting()).error, EAGAIN);
  }
}

TEST_F(Calls, RoomThatAPollHasShownOutlastsWhatAnIntakeGivesBack) {
  const auto pipe = streams().make_pipe(farm.job());
  const std::string first(64 << 10, 'x');
  make(Io::write(pipe.write_end, first));
  const auto intake = take_ahead(pipe.read_end, Intake::Reach::far);
  EXPECT_EQ(make(Io::await(pipe.write_end, Direction::out)).error, 0);
  end(*intake, 0);
  EXPECT_EQ(make(Io::write(pipe.write_end, "second")).count, 6);
  EXPECT_EQ(make(Io::read(pipe.read_end, first.size())).data, first);
  EXPECT_EQ(make(Io::read(pipe.read_end, first.size())).data, "second");
}

TEST_F(Calls, AnIntakeOfOneBlockWaitsForNothingAndTakesNoMore) {
  const auto pipe = streams().make_pipe(farm.job());
  end(*take_ahead(pipe.read_end, Intake::Reach::one_block), 0);
  EXPECT_EQ(std::exchange(blocks, {}), std::vector<std::string>{""});
  make(Io::write(pipe.write_end, "one "));
  const auto intake = take_ahead(pipe.read_end, Intake::Reach::one_block);
  make(Io::write(pipe.write_end, "two"));
  EXPECT_EQ(blocks, (std::vector<std::string>{"one ", ""}));
  end(*intake, 1);
  EXPECT_EQ(make(Io::read(pipe.read_end, 99)).data, "ne two");
}

TEST_F(Calls, AnInterruptedWriteSaysHowMuchItWrote) {
  const auto pipe = streams().make_pipe(farm.job());
  Io io = Io::write(pipe.write_end, std::string(100'000, 'x'));
  EXPECT_FALSE(attempt(io));
  io.interrupt();
  const IoResult result = *attempt(io);
  EXPECT_EQ(result.error, EINTR);
  EXPECT_EQ(make(Io::read(pipe.read_end, 1 << 20)).data.size(), result.count);
  EXPECT_EQ(make(Io::read(pipe.read_end, 1).without_waiting()).error, EAGAIN);
}

TEST_F(Calls, TheWrongStreamGivesItsErrno) {
  const auto pipe = streams().make_pipe(farm.job());
  EXPECT_EQ(make(Io::read(nullptr, 1)).error, EBADF);
  EXPECT_EQ(make(Io::read(pipe.write_end, 1)).error, EBADF);
  EXPECT_EQ(make(Io::write(streams().null(O_RDONLY), "x")).error, EBADF);
  EXPECT_EQ(make(Io::seek(pipe.read_end, 0, SEEK_SET)).error, ESPIPE);
  EXPECT_EQ(make(Io::get_terminal(pipe.read_end)).error, ENOTTY);
}

TEST_F(Calls, DevicePathsMeanTheCallersDescriptors) {
  standard.set(7, streams().make_text("seven"));
  EXPECT_EQ(make(Io::open("/dev/stderr", O_WRONLY, 0, standard)).stream, standard.get(2));
  EXPECT_EQ(make(Io::read(make(Io::open("/dev/fd/7", O_RDONLY, 0, standard)).stream, 99)).data, "seven");
  EXPECT_TRUE(S_ISFIFO(make(Io::stat("/dev/fd/7", true, standard)).status.mode));
  EXPECT_EQ(make(Io::open("/dev/fd/8", O_RDONLY, 0, standard)).error, ENOENT);
  EXPECT_TRUE(make(Io::open("/dev/tty", O_RDWR, 0, standard)).stream->is_terminal());
  farm.devices.on_terminal = false;
  EXPECT_EQ(make(Io::open("/dev/tty", O_RDWR, 0, standard)).error, ENXIO);
}

TEST_F(Calls, TerminalSettingsReachTheClient) {
  const Stream& terminal = standard.get(0);
  make(Io::set_modes(terminal, TerminalModes{.local = 42}, false));
  make(Io::set_window(terminal, {24, 80}));
  const TerminalState state = make(Io::get_terminal(terminal)).terminal;
  EXPECT_EQ(state.modes.local, 42);
  EXPECT_EQ(state.window.columns, 80);
  EXPECT_EQ(state.foreground, farm.job().number);
  EXPECT_FALSE(farm.client().foreground());
}

TEST_F(Calls, AnEndOfFileThatAPollSawIsStillThereForTheRead) {
  farm.devices.is_input_closed = true;
  EXPECT_EQ(make(Io::await(standard.get(0), Direction::in)).error, 0);
  farm.devices.input = "more";
  EXPECT_EQ(make(Io::read(standard.get(0), 9)).data, "");
  EXPECT_EQ(make(Io::read(standard.get(0), 9)).data, "more");
}

TEST_F(Calls, CopiesOfATableChangeAloneAndShareOneImage) {
  standard.set(5, streams().make_text("text"));
  Descriptors copy = standard;
  copy.close(5);
  copy.close(1);
  EXPECT_EQ(copy.get(1), nullptr);
  EXPECT_NE(standard.get(1), nullptr);
  EXPECT_EQ(copy.get(5), nullptr);

  std::string bytes;
  Writer image(bytes);
  streams().save(image, standard);
  const std::size_t first = bytes.size();
  streams().save(image, Descriptors(standard));
  EXPECT_EQ(bytes.size(), first + 1);
  Reader in(bytes);
  EXPECT_EQ(streams().restore_descriptors(in).get(5), standard.get(5));
}

TEST_F(Calls, ADamagedImageIsRefusedOrHarmless) {
  const auto pipe = streams().make_pipe(farm.job());
  self->set_disposition(SIGPIPE, Disposition::ignored);
  std::string bytes;
  Writer image(bytes);
  streams().save(image, Io::write(pipe.write_end, "data"));
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    for (const int value : {0, 1, 2, 3, 6, 9, 127, 255}) {
      std::string damaged = bytes;
      damaged[at] = static_cast<char>(value);
      Reader in(damaged);
      Io io = streams().restore_io(in);
      EXPECT_TRUE(in.ok() || !io);
      if (io) attempt(io);
    }
  }
}

}  // namespace
}  // namespace vproc::sim
