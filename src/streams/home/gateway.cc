#include "streams/home/gateway.h"

#include <algorithm>
#include <deque>

#include "streams/protocol.h"

namespace vproc::streams {

constexpr Duration client_patience = 250ms;
constexpr Duration predecessor_patience = 3s;
constexpr Duration early_word_life = 5min;  // For a successor that has gone before it was served.
constexpr std::size_t most_repeatable = 1 << 14;
constexpr std::size_t longest_answer = longest_read_at_client + chunk_size;

// Sent to ourselves, so that it is handled after all the requests that this turn has brought.
struct Gateway::SendFrame {
  static constexpr std::string_view name = "SendClientFrame";
  JobId job;
};

// To the gateway of a client that has been replaced. It answers when that has gone.
struct Gateway::AskTaken {
  static constexpr std::string_view name = "AskOutputTaken";
  JobId job;
};

// Output can be on two nodes, which both send it. So a new client must know what the last one has had.
struct Gateway::Taken {
  static constexpr std::string_view name = "OutputTaken";
  JobId job;
  std::vector<RequestName> last_calls;  // Of each node's.
  Keep writes;                          // That waited, and whose processes may have moved without the answer.
};

// Who was alive in one view.
struct Gateway::Living {
  ViewNumber view = 0;
  ViewNumber last_loss = 0;
  std::vector<Incarnation> members;  // In order.

  bool had_died(Incarnation node) const {
    return node.since <= view && !std::ranges::binary_search(members, node);
  }
};

class Gateway::Client final : public Attachment {
 public:
  Client(Gateway& gateway, JobId job, std::function<void(std::string)> send, Attaching attaching)
      : gateway_(&gateway),
        job_(job),
        send_(std::move(send)),
        may_lack_words_(attaching == Attaching::again),
        modes_(attaching == Attaching::first ? std::optional(ChannelModes{}) : std::nullopt),
        silence_(gateway.timers_, [this] { report_silence(); }),
        hold_(gateway.timers_, [this] { review_hold(); }),
        retirement_(gateway.timers_, [this] { std::exchange(on_retired_, nullptr)(); }) {}
  ~Client() override { detach(); }

  void forward(Incarnation from, const ToClient& message) {
    const auto [job, request, loss, may_answer_lazily] = message;
    Asked asked = summary_of({from, Reader(request).take<Token>()}, request);
    if (asked.mode && !asked.mode->makes_nonblocking && modes_ && asked.channel <= Channel::terminal) {
      const Reply reply{asked.name.token, {.is_nonblocking = (*modes_)[static_cast<int>(asked.channel)]}};
      return gateway_->post_.send(from, FromClient{job_, reply}, Urgency::prompt, Bearing::of(job_));
    }
    if (asked.may_begin_appending) recall_outputs();
    Owed& owed = owed_[from];
    ++owed.replies;
    owed.may_answer_lazily = may_answer_lazily;
    owed.last = asked.name.token;
    if (!silence_.is_set()) silence_.set(client_patience);
    if (successor_) return;
    // It may be able to pass those that wait.
    if (frames_.empty() || loss < frames_.back().loss)
      gateway_->post_.send(gateway_->roster_.here(), SendFrame{job_});
    const auto& living = gateway_->living();
    if (frames_.empty() || frames_.back().is_full() || frames_.back().living != living ||
        frames_.back().loss != loss)
      frames_.push_back({living, loss});
    Writer out(frames_.back().bytes);
    out(FrameToClient{from, request});
    frames_.back().requests.push_back(std::move(asked));
    if (frames_.back().is_full()) send_frame();
  }

  void retire(NodeId successor, Duration patience, std::function<void()> done) override {
    on_retired_ = std::move(done);
    frames_.clear();
    retirement_.set(asked_.empty() ? Duration() : patience);
    if (gateway_ == nullptr) return;
    recall_outputs();
    successor_ = successor;
    if (asked_.empty() || !gateway_->retiring_.try_emplace(job_, this).second) return detach();
    gateway_->clients_.erase(job_);
  }

  void offer(const ClientsOutput& output) override { offers_.push_back(output); }
  std::optional<ClientsOutput> offered(Channel channel) const {
    const auto offer = std::ranges::find(offers_, static_cast<int>(channel), &ClientsOutput::descriptor);
    return offer != offers_.end() ? std::optional(*offer) : std::nullopt;
  }

  void succeed(Incarnation predecessor) override {
    if (!gateway_->roster_.is_alive(predecessor)) return;
    predecessor_ = predecessor;
    if (const auto early = gateway_->early_words_.extract({job_, predecessor}))
      return note_taken(*early.mapped());
    hold_.set(predecessor_patience);
    gateway_->post_.send(predecessor, AskTaken{job_});
  }

  bool awaits_word_from(Incarnation node) const { return node == predecessor_; }

  // The client is given those calls without their output, and so takes their copies for repetitions.
  void note_taken(const Taken& taken) {
    const std::vector<RequestName>& last_calls = taken.last_calls;
    repeatable_.assign(taken.writes.written.begin(), taken.writes.written.end());
    if (!repeatable_.empty())
      send_(encode(FrameToClient{{}, encode(ClientRequest{.operation = taken.writes})}));
    Deliver delivery;
    for (const RequestName& name : last_calls) delivery.calls.push_back({.name = name});
    note_taken(last_calls);
    if (!last_calls.empty()) send_(encode(FrameToClient{{}, encode(ClientRequest{.operation = delivery})}));
    end_hold();
  }

  // Last words go where their writer's death falls among the frames. A later frame may tell of that death,
  // and the words may tell of the death of one who wrote in an earlier frame.
  //
  // A frame that needs no words passes those that wait for some. It was written before the death that they
  // may tell of, and no message arrives before its sender's view, so they cannot have caused it.
  void send_frame() {
    if (awaits_recall_) return;
    auto held = std::ranges::find_if(frames_, [this](const Frame& frame) { return must_wait(frame); });
    held = std::stable_partition(
        held, frames_.end(), [this](const Frame& frame) { return !predecessor_ && needs_no_words(frame); });
    if (held == frames_.begin()) return;
    std::vector<Frame> ready(std::move_iterator(frames_.begin()), std::move_iterator(held));
    frames_.erase(frames_.begin(), held);
    auto words = take_owed_words();
    for (Frame& frame : ready) {
      for (auto next = words.begin(); next != words.end();) {
        if (frame.living->had_died(next->first.destination)) {
          send_(std::move(next->second));
          next = words.erase(next);
        } else {
          ++next;
        }
      }
      std::ranges::move(frame.requests, std::back_inserter(asked_));
      send_(std::move(frame.bytes));
    }
    if (!frames_.empty()) return note_last_words();  // The rest may belong after a frame that waits.
    for (auto& [name, frame] : words) send_(std::move(frame));
  }

  void note_last_words() { owes_last_words_ = true; }

  // Finds out when the client has all that earlier connections were given. A death interrupts this, since
  // the dead node may have passed its backlog to one that has already answered.
  void catch_up() {
    if (may_lack_words_ && !round_ && !gateway_->awaits_last_words_) ask_members<ConfirmNoClient>();
  }
  void on_loss() {
    if (predecessor_ && !gateway_->roster_.is_alive(*predecessor_)) hold_.set(0s);
    round_.reset();
    if (may_lack_words_) gateway_->ask_for_last_words();
  }

  void note_confirmation(NodeId from, Token round) {
    if (!round_ || round_->number != round) return;
    round_->awaited.reset(number_of(from));
    if (round_->awaited.any()) return;
    if (!round_->is_last) return ask_members<ConfirmBacklog>();
    round_.reset();
    may_lack_words_ = false;
  }

  void confirm_on_detach(Incarnation gateway, Token round) { successors_[gateway] = round; }

  bool is_silent() const override {
    return !was_heard_ &&
           std::ranges::any_of(owed_, [](const auto& entry) { return entry.second.replies != 0; });
  }

  bool receive(std::string_view frame) override {
    Reader in(frame);
    while (gateway_ != nullptr && !in.rest().empty()) {
      auto item = in.take<FrameFromClient>();
      if (!in.ok()) return false;
      if (item.to == Incarnation{} && !item.reply && !take_question(in)) return false;
      if (item.to == Incarnation{}) continue;  // It answers last words.
      if (item.reply && item.reply->answer.data.size() + item.reply->answer.loan.size() > longest_answer)
        return false;
      const auto owed = owed_.find(item.to);
      const Urgency urgency =
          owed != owed_.end() && owed->second.may_answer_lazily ? Urgency::lazy : Urgency::prompt;
      if (!settle(item)) continue;
      if (on_retired_ && asked_.empty()) retirement_.set(Duration());
      gateway_->post_.send(item.to, FromClient{job_, std::move(item.reply)}, urgency, Bearing::of(job_));
    }
    return true;
  }

  // Tells only the nodes that are waiting for the client, so the end of a job tells nobody.
  void detach() {
    if (gateway_ == nullptr) return;
    recall_outputs();
    for (const auto& [node, owed] : owed_)
      gateway_->post_.send(node, ClientNotHere{job_}, Urgency::prompt, Bearing::of(job_));
    for (const auto& [node, round] : successors_) gateway_->post_.send(node, RoundConfirmed{job_, round});
    if (successor_) {
      Taken taken{job_};
      taken.writes.written.assign(repeatable_.begin(), repeatable_.end());
      for (const auto& [node, token] : taken_) taken.last_calls.push_back({node, token});
      gateway_->post_.send(*successor_, taken);
    }
    for (auto* clients : {&gateway_->clients_, &gateway_->retiring_}) {
      if (const auto entry = clients->find(job_); entry != clients->end() && entry->second == this)
        clients->erase(entry);
    }
    abandon();
  }

  void abandon() {
    gateway_ = nullptr;
    places_ = {};
  }

  void tell(const appends::News& news) { send_(encode(FrameToClient{}) + encode(news)); }

 private:
  struct Asked {
    RequestName name;
    std::vector<RequestName> last_calls;
    std::optional<RequestName> write;  // If it is one, the name by which it would be repeated.
    bool may_be_repeated = false;
    std::optional<Blocking> mode;  // If it is that.
    Channel channel = Channel::input;
    bool may_begin_appending = false;
  };
  struct Frame {
    std::shared_ptr<const Living> living;  // In the view in which all of it came.
    ViewNumber loss = 0;  // The last that it can tell of. It may have waited for another gateway since.
    std::string bytes;
    std::vector<Asked> requests;
    bool is_full() const { return bytes.size() >= 4 * chunk_size; }
  };
  struct Owed {
    std::size_t replies = 0;
    bool wake_up = false;
    bool may_answer_lazily = false;  // As its latest request says.
    Token last = 0;
  };
  struct Round {
    Token number = 0;
    bool is_last = false;
    NodeSet awaited;
  };

  bool take_question(Reader& in) {
    auto question = in.take<appends::Question>();
    if (!in.ok() || question.place >= places_.size()) return false;
    const auto askers = [this] {
      std::vector<Incarnation> nodes;
      for (const auto& [node, owed] : owed_) nodes.push_back(node);
      return nodes;
    };
    auto& place = places_[question.place];
    gateway_->appends_.serve(place, {job_, std::bind_front(&Client::tell, this), askers},
                             std::move(question));
    return true;
  }

  static Asked summary_of(const RequestName& name, std::string_view bytes) {
    const auto request = decode<ClientRequest>(bytes);
    if (request && std::holds_alternative<Write>(request->operation))
      return {.name = name,
              .write = request->repeats.value_or(name),
              .may_be_repeated = request->repeats.has_value()};
    if (const auto* mode = request ? std::get_if<Blocking>(&request->operation) : nullptr)
      return {.name = name, .mode = *mode, .channel = request->channel};
    if (const auto* call = request ? std::get_if<FileCall>(&request->operation) : nullptr) {
      const auto change = call->kind == FileCall::Kind::alter ? decode<Alteration>(call->data) : std::nullopt;
      return {.name = name,
              .may_begin_appending = change && std::holds_alternative<alteration::Appending>(*change)};
    }
    std::vector<RequestName> names;
    const auto* delivery = request ? std::get_if<Deliver>(&request->operation) : nullptr;
    if (delivery == nullptr) return {name, names};
    for (const Deferred& call : delivery->calls) {
      if (!names.empty() && names.back().node == call.name.node) names.pop_back();
      names.push_back(call.name);
    }
    return {name, names};
  }

  void note_taken(const std::vector<RequestName>& calls) {
    for (const RequestName& call : calls) taken_[call.node] = std::max(taken_[call.node], call.token);
  }

  void recall_outputs() {
    if (std::exchange(offers_, {}).empty()) return;
    awaits_recall_ = true;
    gateway_->hooks_.recall_outputs(job_, lifetime_.guard([this] {
      awaits_recall_ = false;
      if (gateway_ != nullptr) gateway_->post_.send(gateway_->roster_.here(), SendFrame{job_});
    }));
  }

  // A suspect will either say what its client took, or have its verdict.
  void review_hold() {
    if (gateway_ != nullptr && gateway_->roster_.is_alive(*predecessor_) &&
        gateway_->roster_.is_suspect(predecessor_->node))
      return hold_.set(predecessor_patience);
    end_hold();
  }

  void end_hold() {
    predecessor_.reset();
    hold_.cancel();
    if (gateway_ != nullptr) send_frame();
  }

  template <class Question>
  void ask_members() {
    round_ = Round{++gateway_->last_round_, std::is_same_v<Question, ConfirmBacklog>, {}};
    for (const Member& member : gateway_->roster_.view().members) {
      round_->awaited.set(number_of(member.node));
      gateway_->post_.send(member.node, Question{job_, round_->number}, Urgency::prompt, Bearing::none());
    }
  }

  // On a first connection, or one that has caught up, what a move has passed is ahead of any word of a death.
  bool must_wait(const Frame& frame) const {
    return predecessor_ || (may_lack_words_ && gateway_->awaits_last_words_ &&
                            frame.living->last_loss > gateway_->has_words_up_to_ && !needs_no_words(frame));
  }

  // If the job has any last words, their place among the frames depends on all the deaths so far.
  bool needs_no_words(const Frame& frame) const {
    const auto& all = gateway_->last_words_;
    const auto words = all.lower_bound({job_});
    return frame.loss <= gateway_->no_words_up_to_ && (words == all.end() || words->first.job != job_);
  }

  absl::btree_map<LastWordsName, std::string> take_owed_words() {
    absl::btree_map<LastWordsName, std::string> owed;
    if (!std::exchange(owes_last_words_, false)) return owed;
    const auto& all = gateway_->last_words_;
    for (auto words = all.lower_bound({job_}); words != all.end() && words->first.job == job_; ++words)
      owed.insert(*words);
    return owed;
  }

  void report_silence() {
    if (gateway_ == nullptr) return;
    const bool was_heard = std::exchange(was_heard_, false);
    for (const auto& [node, owed] : owed_) {
      if (owed.replies == 0) continue;
      if (was_heard) return silence_.set(client_patience);
      gateway_->post_.send(node, ClientSilent{job_, owed.last}, Urgency::prompt, Bearing::of(job_));
      on_silence();
    }
    for (Asked& asked : asked_) asked.may_be_repeated = true;
    for (Frame& frame : frames_) {
      for (Asked& unsent : frame.requests) unsent.may_be_repeated = true;
    }
  }

  // False for what nobody is waiting for. A client answers in order, so one that withholds an answer is as
  // silent as one that says nothing.
  bool settle(const FrameFromClient& item) {
    const auto entry = owed_.find(item.to);
    if (entry == owed_.end()) return false;
    Owed& owed = entry->second;
    if (item.reply) {
      if (asked_.empty() || asked_.front().name != RequestName{item.to, item.reply->token}) return false;
      if (item.reply->answer.error == 0) note_taken(asked_.front().last_calls);
      if (asked_.front().write && asked_.front().may_be_repeated && item.reply->answer.count != 0)
        repeatable_.emplace_back(*asked_.front().write, item.reply->answer.count);
      if (asked_.front().mode) modes_ = decode<ChannelModes>(item.reply->answer.data);
      if (repeatable_.size() > most_repeatable) repeatable_.pop_front();
      asked_.pop_front();
      --owed.replies;
      owed.wake_up |= item.reply->answer.is_wait();
      was_heard_ = true;
    } else if (!std::exchange(owed.wake_up, false)) {
      return false;
    }
    if (owed.replies == 0 && !owed.wake_up) owed_.erase(entry);
    return true;
  }

  Gateway* gateway_;  // Null once another client has taken its place.
  JobId job_;
  std::function<void(std::string)> send_;
  bool may_lack_words_;
  std::optional<ChannelModes> modes_;  // Programs ask as they start, and must not wait for a silent client.
  std::optional<Round> round_;         // Of catching up.
  absl::btree_map<Incarnation, Token> successors_;  // Gateways that wait for this connection to end.
  std::vector<Frame> frames_;                       // Not yet sent.
  bool owes_last_words_ = true;
  absl::btree_map<Incarnation, Owed> owed_;
  std::deque<Asked> asked_;                                       // Sent, and not yet answered.
  absl::btree_map<Incarnation, Token> taken_;                     // The last of each node's deferred calls.
  std::deque<std::pair<RequestName, std::uint64_t>> repeatable_;  // See Taken::writes.
  std::optional<Incarnation> predecessor_;                        // Until it has said what its client took.
  std::optional<NodeId> successor_;
  std::function<void()> on_retired_;
  std::array<std::shared_ptr<ClientAppends::Place>, appends::most_places> places_;
  Timer silence_, hold_, retirement_;
  bool was_heard_ = false;  // Since that last fired.
  std::vector<ClientsOutput> offers_;
  bool awaits_recall_ = false;
  Lifetime lifetime_;
};

Gateway::Gateway(Roster& roster, Timers& timers, Post& post, Barrier& barrier, ClientAppends& appends,
                 const StreamHooks& hooks)
    : roster_(roster),
      timers_(timers),
      post_(post),
      musters_(barrier.musters()),
      appends_(appends),
      hooks_(hooks),
      early_words_expiry_(timers, [this] { early_words_.clear(); }) {
  roster.on_change([this](const ViewChange&) {
    if (roster_.last_loss() != roster_.view().number) return;
    absl::erase_if(last_words_, [&](const auto& words) { return !roster_.is_alive(words.first.source); });
    awaits_last_words_ = true;
    no_words_up_to_ = 0;
    assurance_.reset();
    for (const auto& [job, client] : clients_) client->on_loss();
  });
  post.on<LastWordsGiven>([this](Incarnation from, LastWordsGiven message) {
    if (!assurance_ || message.loss != roster_.last_loss()) return;
    assurance_->awaited.erase(from);
    use_assurance();
  });
  post.on<NobodyHasLastWords>(
      [this](Incarnation, const NobodyHasLastWords& message) { take_assurance(message); });
  barrier.on_settled([this] { resume(); });
  post.on<KeepLastWords>([this](Incarnation from, KeepLastWords message) {
    const std::string request =
        encode(ClientRequest{.operation = Deliver{.calls = std::move(message.calls)}});
    last_words_[message.words] = encode(FrameToClient{{}, request});
    if (const auto client = clients_.find(message.words.job); client != clients_.end())
      client->second->note_last_words();
    post_.send(from, LastWordsKept{message.view}, Urgency::prompt, Bearing::none());
  });
  post.on<ForgetLastWords>(
      [this](Incarnation, ForgetLastWords message) { last_words_.erase(message.words); });
  post.on<ConfirmNoClient>([this](Incarnation from, ConfirmNoClient message) {
    Client* client = recipient(message.job);
    if (client == nullptr || from == roster_.self())
      return post_.send(from, RoundConfirmed{message.job, message.round}, Urgency::prompt, Bearing::none());
    client->confirm_on_detach(from, message.round);
  });
  post.on<RoundConfirmed>([this](Incarnation from, RoundConfirmed message) {
    if (const auto client = clients_.find(message.job); client != clients_.end())
      client->second->note_confirmation(from.node, message.round);
  });
  post.on<ToClient>([this](Incarnation from, ToClient message) {
    Client* client = recipient(message.job);
    if (client == nullptr)
      return post_.send(from, ClientNotHere{message.job}, Urgency::prompt, Bearing::of(message.job));
    client->forward(from, message);
  });
  post.on<AskTaken>([this](Incarnation from, AskTaken message) {
    const bool has_old_client =
        from == roster_.self() ? retiring_.contains(message.job) : recipient(message.job) != nullptr;
    if (!has_old_client) post_.send(from, Taken{message.job});
  });
  post.on<Taken>([this](Incarnation from, const Taken& message) {
    const auto client = clients_.find(message.job);
    if (client != clients_.end() && client->second->awaits_word_from(from))
      return client->second->note_taken(message);
    if (message.last_calls.empty() && message.writes.written.empty()) return;
    early_words_[{message.job, from}] = std::make_unique<Taken>(message);
    early_words_expiry_.set(early_word_life);
  });
  post.on<SendFrame>([this](Incarnation, SendFrame message) {
    if (const auto client = clients_.find(message.job); client != clients_.end())
      client->second->send_frame();
  });
}

Gateway::~Gateway() {
  for (const auto& [job, client] : clients_) client->abandon();
  for (const auto& [job, client] : retiring_) client->abandon();
}

std::optional<ClientsOutput> Gateway::offered_output(JobId job, Channel channel) const {
  const auto client = clients_.find(job);
  return client != clients_.end() ? client->second->offered(channel) : std::nullopt;
}

Gateway::Client* Gateway::recipient(JobId job) const {
  for (const auto* clients : {&retiring_, &clients_}) {
    if (const auto entry = clients->find(job); entry != clients->end()) return entry->second;
  }
  return nullptr;
}

const std::shared_ptr<const Gateway::Living>& Gateway::living() {
  const View& view = roster_.view();
  if (living_ != nullptr && living_->view == view.number) return living_;
  Living living{view.number, roster_.last_loss()};
  for (const Member& member : view.members) living.members.push_back({member.node, member.since});
  living_ = std::make_shared<const Living>(std::move(living));
  return living_;
}

void Gateway::resume() {
  awaits_last_words_ = false;
  assurance_.reset();
  for (const auto& [job, client] : clients_) client->catch_up();
  send_frames();
}

// A view may not settle for as long as one node after another fails. But a member gives its words before it
// answers a muster, and a dead one has nothing more to give.
void Gateway::ask_for_last_words() {
  const ViewNumber loss = roster_.last_loss();
  if (!awaits_last_words_ || std::exchange(asked_up_to_, loss) == loss) return;
  post_.send(keeper_of_assurances(roster_), AskIfNoLastWords{loss}, Urgency::prompt, Bearing::none());
  musters_.await(loss, [this, loss] {
    has_words_up_to_ = loss;
    if (awaits_last_words_) send_frames();
  });
}

// If many members have said nothing, to ask them would be a muster of this node's own.
void Gateway::take_assurance(const NobodyHasLastWords& assurance) {
  constexpr std::size_t most_asked = 32;
  if (!awaits_last_words_ || assurance.loss != roster_.last_loss() || assurance.except.size() > most_asked)
    return;
  assurance_ = {assurance.up_to, {assurance.except.begin(), assurance.except.end()}};
  for (const Incarnation node : assurance.except)
    post_.send(node, GiveLastWords{assurance.loss}, Urgency::prompt, Bearing::none());
  use_assurance();
}

void Gateway::use_assurance() {
  if (!assurance_->awaited.empty()) return;
  no_words_up_to_ = std::exchange(assurance_, std::nullopt)->up_to;
  send_frames();
}

void Gateway::send_frames() {
  std::vector<JobId> jobs;
  for (const auto& [job, client] : clients_) jobs.push_back(job);
  for (const JobId job : jobs) {
    if (const auto client = clients_.find(job); client != clients_.end()) client->second->send_frame();
  }
}

std::unique_ptr<Attachment> Gateway::attach(JobId job, std::function<void(std::string)> send,
                                            Attaching attaching) {
  if (attaching == Attaching::after_the_end) {
    auto client = std::make_unique<Client>(*this, JobId{}, std::move(send), attaching);
    client->tell({.what = appends::NewGateway{}});
    return client;
  }
  if (const auto previous = clients_.find(job); previous != clients_.end()) previous->second->detach();
  auto client = std::make_unique<Client>(*this, job, std::move(send), attaching);
  clients_[job] = client.get();
  client->catch_up();
  if (attaching == Attaching::again) {
    client->tell({.what = appends::NewGateway{}});
    ask_for_last_words();
  }
  return client;
}

}  // namespace vproc::streams
