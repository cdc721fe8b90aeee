#include "native/host/routing.h"

#include "base/callbacks.h"
#include "native/host/pages.h"
#include "native/host/stand_in.h"

namespace vproc::stand_in {
namespace {

template <class Message>
concept Question = requires {
  typename Message::Answer;
};

template <class Message>
concept AboutProcess = requires(Message message) {
  message.process;
};

template <class Message>
concept Act = requires(StandIn& process, Message message) {
  process.act(std::move(message));
};

// A message may cross the end of its process, and is then dropped.
template <class Message>
void handle(JobAgent& agent, Message message) {
  if constexpr (!AboutProcess<Message>) {
    agent.on(message);
  } else if (StandIn* process = agent.find(message.process)) {
    if constexpr (Act<Message>) {
      if (process->may_act()) process->act(std::move(message));
    } else {
      process->on(std::move(message));
    }
  }
}

template <Question Message>
typename Message::Answer answer(JobAgent& agent, const Message& question) {
  if constexpr (AboutProcess<Message>) {
    StandIn* process = agent.find(question.process);
    if (process == nullptr || !process->may_act()) return {};
    auto given = process->act(question);
    process->send_state();
    return given;
  } else {
    return agent.on(question);
  }
}

// An agent that has no program left may still be handing over descriptors. Adopting one and dropping it has
// the agent close it.
template <class Message>
void close_descriptors_in(const Services& services, agent::AgentLink& link, const Message& message) {
  if constexpr (std::is_same_v<Message, bridge::OfferPipe>) {
    services.files.adopt(link, message.read_end);
    services.files.adopt(link, message.write_end);
  } else if constexpr (std::is_same_v<Message, bridge::AdoptFile>) {
    services.files.adopt(link, message.file);
  } else if constexpr (std::is_same_v<Message, bridge::AdoptPipe>) {
    services.files.adopt(link, message.end);
  }
}

// Every question is answered, since the agent waits.
template <class Message>
void route(Services& services) {
  services.agents.on<Message>(services.lifetime.guard([&services](agent::AgentLink& link, Message message) {
    const auto agent = JobAgent::behind(services, link);
    if (agent == nullptr) close_descriptors_in(services, link, message);
    if constexpr (Question<Message>) {
      link.send(bridge::Answered{encode(agent ? answer(*agent, message) : typename Message::Answer{})});
    } else if (agent != nullptr) {
      handle(*agent, std::move(message));
    } else if constexpr (std::is_same_v<Message, bridge::Probe>) {  // A shell may hand its pidfd on later.
      link.send(bridge::Probed{message.id, message.pid, bridge::Probed::State::unknown});
    }
  }));
}

template <class... Messages>
void route_all(Services& services) {
  (route<Messages>(services), ...);
}

StandIn* find(const Services& services, JobId job, bridge::Key key) {
  const auto agent = services.jobs.find(job);
  return agent == services.jobs.end() ? nullptr : agent->second->find(key);
}

void route_pages(Services& services) {
  Post& post = services.node.post();
  post.on<WantChunk>(services.lifetime.guard([&](Incarnation from, const WantChunk& want) {
    if (StandIn* original = find(services, want.job, want.original))
      original->pass_on_want({from.node, want.copy, want.transfer});
  }));
  post.on<Chunk>(services.lifetime.guard([&services](Incarnation from, const Chunk& chunk) {
    services.chunks.acknowledge(from);
    if (StandIn* copy = find(services, chunk.job, chunk.copy)) copy->pass_on_chunk(from.node, chunk);
  }));
}

}  // namespace

void route_messages(Services& services) {
  namespace b = bridge;
  route_all<b::GiveBack, b::OfferPipe, b::OpenTerminal, b::ListHomes, b::FindFile, b::AdoptFile, b::AdoptPipe,
            b::TerminalSignal, b::NoteLock, b::OffsetMoved, b::SeekKeeper, b::PollIo, b::DropIo, b::Facts,
            b::Metered, b::Stays, b::Weighed, b::Executed, b::Compare, b::CompareFile, b::ChangesFile,
            b::WantMarks, b::Mounted, b::ProbeLock, b::SetHandling, b::SetChildFlags, b::SetParentDeathSignal,
            b::NoteSignal, b::NoteKeyLook, b::NoteFifo, b::AddNotice, b::SetUser, b::Note, b::TookSignal,
            b::TakeSignal, b::Raise, b::Identify, b::Fork, b::Wait, b::VisitHome, b::FetchFile, b::WhichEnded,
            b::Probe, b::Call, b::BecomeShell, b::Exit, b::AddUsage, b::Halted, b::Finished, b::MoveReply,
            b::WantAllowance, b::WroteBehind, b::WroteAstray, b::Borrow, b::ReadBorrowed, b::PipeUsers,
            b::LogDescribed, b::WantChunk, b::Chunk, b::NameFile, b::Copied, b::CouldNotStart, b::Taping,
            b::OutputsRecalled>(services);
  route_pages(services);
  services.streams.hooks().is_without_pipes = [&services](const Vproc& program) {
    const auto found = services.started.find(&program);
    return found != services.started.end() && found->second->is_without_pipes;
  };
  services.streams.hooks().take_last_pipes = [&services](const Vproc& program) {
    const auto found = services.started.find(&program);
    if (found == services.started.end() || found->second->may_write()) return false;
    found->second->is_without_pipes = true;
    return true;
  };
  services.streams.hooks().find_pipe_users = services.lifetime.guard(
      [&services](JobId job, int descriptor, const std::function<void(StreamHooks::PipeUsers)>& found) {
        const auto agent = services.jobs.find(job);
        if (agent == services.jobs.end()) return found({});
        JobAgent& asked = *agent->second;
        asked.find_pipe_users({.descriptor = descriptor}, [found, &asked](const b::PipeUsers& users) {
          found({users.has_reader, users.has_writer, asked.has_parent_among(users.readers)});
        });
      });
  services.streams.hooks().if_leavers_have_ended =
      services.lifetime.guard([&services](JobId job, const std::function<void()>& then) {
        const auto agent = services.jobs.find(job);
        if (agent == services.jobs.end()) return then();
        agent->second->find_pipe_users({.is_about_leavers = true}, [then](const b::PipeUsers& users) {
          if (!users.has_leavers) then();
        });
      });
  services.streams.hooks().describe_log = services.lifetime.guard(
      [&services](JobId job, std::uint64_t inode, const FileCallback<OpenFileStatus>& done) {
        const auto agent = services.jobs.find(job);
        if (agent == services.jobs.end()) return done(tl::unexpected(ENOENT));
        agent->second->describe_log(inode, done);
      });
  services.streams.hooks().credit_recalled = services.lifetime.guard([&services](const Description& pipe) {
    for (const auto& [job, agent] : services.jobs) agent->recall_allowance(pipe);
  });
  services.streams.hooks().recall_outputs =
      services.lifetime.guard([&services](JobId job, std::function<void()> done) {
        const auto agent = services.jobs.find(job);
        if (agent == services.jobs.end()) return done();
        agent->second->recall_outputs(std::move(done));
      });
  services.streams.hooks().doubt_pipe = services.lifetime.guard([&services](JobId job, int descriptor) {
    const auto agent = services.jobs.find(job);
    if (agent != services.jobs.end()) agent->second->link().send(b::DoubtPipe{descriptor});
  });
  services.streams.hooks().owe_pipe =
      services.lifetime.guard([&services](JobId job, int descriptor, bool is_owed) {
        const auto agent = services.jobs.find(job);
        if (agent != services.jobs.end()) agent->second->link().send(b::OwePipe{descriptor, is_owed});
      });
  services.streams.hooks().watch_offsets =
      [ask = services.lifetime.guard(
           [&services](JobId job, const std::vector<int>& descriptors, bool* has_agent) {
             const auto agent = services.jobs.find(job);
             *has_agent = agent != services.jobs.end();
             if (*has_agent) agent->second->watch_offsets(descriptors);
           })](JobId job, const std::vector<int>& descriptors) mutable {
        bool has_agent = false;
        ask(job, descriptors, &has_agent);
        return has_agent;
      };
  const std::function<void(JobId)> spread = services.lifetime.guard([&services](JobId job) {
    if (!services.unspread_jobs.remove(job)) return;
    const auto agent = services.jobs.find(job);
    if (agent != services.jobs.end()) agent->second->link().send(b::Spread{});
  });
  services.streams.hooks().file_leaving = spread;
  add_listener(services.node.kernel().hooks().leaving,
               [spread](const Vproc& process, Incarnation) { spread(process.job().id); });
  services.agents.on_lost(services.lifetime.guard([&services](agent::AgentLink& link) {
    if (const auto agent = JobAgent::behind(services, link)) agent->on_lost();
  }));
}

// Not before the first program, so that signals cost a node of managed processes nothing more.
void route_signals(Services& services) {
  if (std::exchange(services.hears_signals, true)) return;
  const std::function<void(const Vproc&, const SignalInfo&)> listener =
      services.lifetime.guard([&services](const Vproc& target, const SignalInfo& info) {
        const auto found = services.started.find(&target);
        if (found != services.started.end()) found->second->on_signalled(info);
      });
  add_listener(services.node.kernel().hooks().signalled, listener);
}

}  // namespace vproc::stand_in
