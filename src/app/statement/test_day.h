// One match at one site, in virtual time, with random faults on every side. Each node's entries are
// made by the program's own code, from what that node could see. The day knows besides what the
// site really got, and who was at fault when it did not.
#pragma once

#include "core/base/random.h"
#include "core/base/taker_name.h"
#include "core/egress/connections.h"
#include "core/telemetry/own_entries.h"

namespace lockstep {

class TestDay {
 public:
  static constexpr Duration kFrame = 40ms;
  /// Times are counted in frames.
  static constexpr int kSecond = 25;
  static constexpr int kKickOff = 15 * kSecond;
  static constexpr int kFullTime = 135 * kSecond;

  struct Truth {
    bool is_got = false;
    /// The site had never asked for the feed, whose turn on the channel it was not.
    bool is_unwanted = false;
    bool is_ours = false;
    bool is_theirs = false;
  };

  static UtcTime date_of(int frame) { return UtcTime{1'800'000'000s} + (frame * kFrame); }

  explicit TestDay(int seed) : random_(seed) {
    hosts_.resize(1 + random_.below(2));
    for (char letter = 'a'; Host & host : hosts_) {
      host.name = std::string(1, letter++);
      if (is_taker_) host.name = taker_name("site", host.name);
    }
    if (!is_taker_ && hosts_.size() == 2) hosts_[1].has_only_channel = random_.chance(0.4);
    calls_at_ = is_by_name_ && random_.chance(0.2) ? draw(20, 60) : kSecond;
    for (auto faults = 1 + random_.below(6); faults > 0; --faults) faults_at_.insert(draw(18, 137));
  }

  void run_until(int end) {
    for (; now_ < end; ++now_) {
      show_frames();
      for (auto count = faults_at_.count(now_); count > 0; --count) begin_fault();
      run_source();
      if (is_taker_) run_receiver();
      if (now_ >= kLatency) play(now_ - kLatency);
    }
  }

  /// All that has reached the source's disk.
  [[nodiscard]] const std::vector<NodeEntry>& record() const { return record_; }
  [[nodiscard]] const Truth& truth(int frame) const { return truths_.at(frame); }
  [[nodiscard]] const std::string& story() const { return story_; }

 private:
  static constexpr int kLatency = 30;
  static constexpr int kReportEvery = 2 * kSecond;

  struct Process {
    std::string name;
    Role role = Role::kEdge;
    std::unique_ptr<OwnEntries> entries;
    std::uint32_t boot = 0;
    std::uint64_t made = 0;
    int down_until = 0;
    /// They are on its disk.
    std::vector<NodeEntry> unsent;
  };
  struct Host : Process {
    bool has_only_channel = false;
    int cut_until = 0;
    int frozen_until = 0;
    /// What it takes the cause of its lack for, with no way to know.
    Cause guess = Cause::kCutOff;
    // Of its present process.
    std::optional<FrameNumber> next;
    std::optional<Cause> stall;
    /// The entry that was growing when it last reported.
    std::optional<Entry> last_words;
    std::vector<FrameFate> fates;
    std::vector<FrameFate> waiting;
    Connections connections;
    bool has_served = false;
    bool was_left = false;
    int called_until = 0;
  };
  struct Receiver {
    std::int64_t id = 0;
    Host* hub = nullptr;
    int latency = 0;
    /// The frames that it has yet to play, and when it will.
    std::deque<std::pair<int, int>> held;
  };

  int draw(double least_s, double most_s) {
    return static_cast<int>(random_.between(least_s, most_s) * kSecond);
  }
  [[nodiscard]] LocalTime now() const { return LocalTime{1h + (now_ * kFrame)}; }
  static FeedTime feed_time(int frame) { return FeedTime{1h + (frame * kFrame)}; }
  [[nodiscard]] NodeStatus status(Role role, NodeState state) const {
    return {.role = role,
            .state = state,
            .date = date_of(now_),
            .date_offset = date_of(0).time_since_epoch() - 1h,
            .timeline = TimelineId{1},
            .epoch = epoch_,
            .latency = kLatency * kFrame};
  }

  void begin_fault() {
    Host& host = hosts_[random_.below(hosts_.size())];
    const int length = random_.chance(0.5) ? draw(0.6, 5) : draw(5, 45);
    const int until = now_ + length;
    const auto tell = [&](std::string_view what) {
      story_ += std::string(what) + " at frame " + std::to_string(now_) + " for " +
                std::to_string(length) + "; ";
    };
    const bool is_kill = random_.chance(0.5);
    switch (random_.below(is_taker_ ? 9 : 6)) {
      case 0:
        tell("no input");
        no_input_until_ = until;
        break;
      case 1:
        tell(is_kill ? "source killed" : "source stopped");
        end(source_, is_kill, until);
        break;
      case 2:
        tell("source upgraded");
        end(source_, false, std::max(now_, source_.down_until));
        break;
      case 3:
        tell(host.name + " cut off");
        host.cut_until = until;
        break;
      case 4:
        tell(host.name + " frozen for a tenth as long");
        host.frozen_until = now_ + 1 + (length / 10);
        break;
      case 5:
        tell(host.name + (is_kill ? " killed" : " stopped"));
        end_host(host, is_kill, until);
        break;
      case 6:
        tell(host.name + " upgraded");
        end_host(host, false, std::max(now_, host.down_until));
        break;
      case 7:
        tell(is_kill ? "hang-up, and a refused call" : "hang-up");
        hang_up(until, is_kill);
        break;
      default:
        tell("receivers swapped");
        if (receivers_.size() == 1) connect(*receivers_.front().hub);
        swaps_at_ = now_ + draw(0.2, 2);
    }
  }

  void collect(Process& node) {
    for (Entry& entry : node.entries->take()) {
      node.unsent.push_back({"world", node.name, node.role == Role::kEdge ? "site" : "", node.role,
                             node.boot, node.made++, std::move(entry)});
    }
  }
  void hand_in(Process& node) {
    std::ranges::move(std::exchange(node.unsent, {}), std::back_inserter(record_));
  }
  void start(Process& node) {
    node.entries = std::make_unique<OwnEntries>();
    node.entries->set_needs_output(node.role == Role::kEdge);
    node.boot = ++boots_;
    node.made = 0;
  }
  void end(Process& node, bool is_kill, int until) {
    node.down_until = until;
    if (!node.entries) return;
    if (!is_kill) node.entries->close();
    collect(node);
    node.entries.reset();
  }

  void run_source() {
    if (now_ < source_.down_until) return numbers_.push_back(++number_);
    NodeStatus own = status(Role::kSource, NodeState::kStandby);
    own.input = InputStatus{};
    if (!source_.entries) {
      start(source_);
      own.epoch = ++epoch_;
      if (now_ > 0) own.led_until = {feed_time(led_at_), own.timeline};
      source_.entries->tick(now(), own, {});
      if (now_ == 0) give_terms(dating_of(own));
    }
    const bool has_input = now_ >= no_input_until_;
    numbers_.push_back(number_ += has_input ? 1 : 0);
    (has_input ? epochs_[now_] : pauses_[now_]) = epoch_;
    own.state = has_input ? NodeState::kLive : NodeState::kNoInput;
    own.leads = true;
    own.input->frames = epochs_.size();
    led_at_ = now_;
    source_.entries->tick(now(), own, {});
    collect(source_);
    hand_in(source_);
  }

  void give_terms(const Dating& dating) {
    for (const Host& host : hosts_) {
      const Entry terms{.kind = std::string(kTermsEntry),
                        .from = date_of(0),
                        .to = date_of(0),
                        .subject = host.name,
                        .message = "site",
                        .dating = dating,
                        .is_planned = true,
                        .periods = {{date_of(0), kAllTime.to}}};
      record_.push_back({"world", "source", "", Role::kSource, 0, record_.size(), terms});
    }
  }

  void connect(Host& hub) {
    receivers_.push_back({++connections_, &hub, draw(0.2, 2.5)});
    note_call(hub);
    last_hub_ = &hub;
    was_dropped_ = false;
  }
  void note_call(Host& hub) {
    hub.was_left = has_hung_up_ = false;
    hub.called_until = now_ + (5 * kSecond);
  }
  /// The oldest receiver goes, with what it holds.
  void drop_receiver(bool Truth::* fault) {
    for (const auto& [frame, due] : receivers_.front().held) truths_[frame].*fault = true;
    receivers_.pop_front();
  }
  void hang_up(int until, bool is_refused_later) {
    if (receivers_.empty()) return;
    receivers_.front().hub->was_left = has_hung_up_ = true;
    while (!receivers_.empty()) drop_receiver(&Truth::is_theirs);
    calls_at_ = until;
    if (is_refused_later) refused_at_ = (now_ + until) / 2;
  }

  void show_frames() {
    for (Receiver& one : receivers_) {
      for (; !one.held.empty() && one.held.front().second <= now_; one.held.pop_front())
        truths_[one.held.front().first].is_got = true;
    }
  }

  void run_receiver() {
    if (now_ == swaps_at_ && receivers_.size() == 2) drop_receiver(&Truth::is_theirs);
    Host& hub = hosts_[random_.below(hosts_.size())];
    if (now_ == refused_at_) hub.entries ? note_call(hub) : void(has_hung_up_ = false);
    if (!receivers_.empty() || now_ < calls_at_) return;
    has_hung_up_ = false;
    if (hub.entries && now_ >= hub.frozen_until) connect(hub);
  }

  void end_host(Host& host, bool is_kill, int until) {
    if (!receivers_.empty() && receivers_.front().hub == &host) {
      // A receiver that hears no more may play what it holds.
      if (is_kill && random_.chance(0.5)) {
        for (const auto& [frame, due] : receivers_.front().held) truths_[frame].is_got = true;
      }
      while (!receivers_.empty()) drop_receiver(&Truth::is_ours);
      was_dropped_ = true;
      calls_at_ = now_ + draw(0.3, 14);
    }
    if (host.entries && !is_kill) {
      host.connections.settle(now(), true, host.fates);
      tick(host);
    }
    if (is_kill && host.last_words && source_.entries) {
      host.last_words->untold += 2500ms;
      record_.push_back({"world", host.name, "site", Role::kEdge, ++boots_, 0, *host.last_words});
    }
    end(host, is_kill, until);
    Host fresh{.has_only_channel = host.has_only_channel, .cut_until = host.cut_until};
    static_cast<Process&>(fresh) = std::move(static_cast<Process&>(host));
    host = std::move(fresh);
  }

  void play(int frame) {
    Truth& truth = truths_[frame];
    bool all_fail = true;
    bool all_stall = true;
    for (Host& host : hosts_) {
      const bool is_frozen = now_ < host.frozen_until;
      const bool fails = now_ < host.down_until || now_ < host.cut_until || is_frozen;
      all_fail &= fails;
      all_stall &= is_frozen || host.has_only_channel;
      truth.is_ours |= fails && &host == last_hub_;
      if (now_ >= host.down_until && !is_frozen) run_host(host, frame);
      if (is_frozen) host.guess = Cause::kTooLate;
    }
    truth.is_ours |= !epochs_.contains(frame) || (is_taker_ && (all_fail || was_dropped_));
    truth.is_theirs |= is_taker_ ? has_hung_up_ : all_stall;
    truth.is_unwanted = is_by_name_ && !has_been_served_;
  }

  void run_host(Host& host, int frame) {
    if (!host.entries) start(host);
    const bool is_cut = now_ < host.cut_until;
    const std::optional<Cause> stall_before = host.stall;
    std::vector<Connection> open;
    for (const Receiver& one : receivers_) {
      if (one.hub == &host) open.push_back({one.id, now(), now() + (one.latency * kFrame)});
    }
    host.connections.note(now(), open);
    if (is_cut || !epochs_.contains(frame)) {
      // A source that tells of no input tells its last number too.
      const bool hears_of_pause = !is_cut && pauses_.contains(frame);
      if (hears_of_pause) skip_to(host, pauses_.at(frame), numbers_.at(frame) + 1);
      stall(host, hears_of_pause);
    } else {
      release(host, frame, !open.empty());
    }
    host.connections.settle(now(), false, host.fates);
    tick(host);
    if (is_cut || !source_.entries) return;
    hand_in(host);
    if (now_ % kReportEvery == 0 || host.stall != stall_before || !host.last_words)
      host.last_words = host.entries->growing();
  }

  void stall(Host& host, bool hears_of_pause) {
    if (!host.stall || (host.stall == Cause::kNoInput && !hears_of_pause)) {
      constexpr std::array kGuesses{Cause::kCutOff, Cause::kSourceSilent, Cause::kSourceChanged,
                                    Cause::kNotReceived};
      host.guess = kGuesses.at(random_.below(kGuesses.size()));
    }
    const Cause cause = hears_of_pause ? Cause::kNoInput : host.guess;
    if (std::exchange(host.stall, cause) == cause) return;
    host.entries->observe({.severity = Severity::kError,
                           .name = "stall",
                           .fields = {{"cause", std::string(to_string(cause))}}});
  }

  static void skip_to(Host& host, Epoch epoch, FrameNumber end) {
    if (!host.next || *host.next >= end) return;
    host.entries->observe({.severity = Severity::kWarning,
                           .name = "gap",
                           .fields = {{"epoch", epoch},
                                      {"first", *std::exchange(host.next, end)},
                                      {"last", end - 1},
                                      {"cause", std::string(to_string(host.guess))}}});
  }

  void release(Host& host, int index, bool has_receiver) {
    const Frame frame{.epoch = epochs_.at(index),
                      .number = numbers_.at(index),
                      .capture = feed_time(index),
                      .capture_utc = date_of(index),
                      .traits = {.keyframe = true, .span = kFrame}};
    host.entries->observe_frame(frame);
    skip_to(host, frame.epoch, frame.number);
    host.next = frame.number + 1;
    host.stall.reset();
    host.has_served |= has_receiver;
    has_been_served_ |= has_receiver;
    if (stands_by(host)) host.waiting.push_back({label_of(frame), true});
    if (!is_taker_) {
      if (host.has_only_channel) return;
      host.fates.push_back({label_of(frame), true});
      truths_[index].is_got = true;
      return;
    }
    host.connections.add(now(), label_of(frame), 1s,
                         host.was_left              ? Miss::kAfterHangUp
                         : now_ < host.called_until ? Miss::kAfterCall
                                                    : Miss::kByFailure);
    for (Receiver& one : receivers_) {
      if (one.hub == &host) one.held.emplace_back(index, now_ + one.latency);
    }
  }

  [[nodiscard]] bool stands_by(const Host& host) const {
    return host.has_only_channel || (is_by_name_ && !host.has_served);
  }

  void tick(Host& host) {
    std::vector<OutputDeliveries> outputs;
    if (!host.has_only_channel) {
      outputs.push_back({.output = is_taker_ ? "srt://:9000" : "udp://:6000",
                         .frames = std::exchange(host.fates, {}),
                         .is_unwatched = stands_by(host),
                         .handed_over = host.connections.newest_answered(),
                         .late_frame = is_taker_ ? LateFrame::kIsStamped : LateFrame::kIsLost,
                         .is_of_channel = is_taker_ && !is_by_name_});
    }
    if (stands_by(host)) {
      outputs.push_back({.output = std::string(kStandingBy),
                         .frames = std::exchange(host.waiting, {}),
                         .has_other_feed = true});
    }
    host.entries->tick(now(),
                       status(Role::kEdge, host.stall ? NodeState::kStalled : NodeState::kLive), {},
                       outputs);
    collect(host);
  }

  Random random_;
  bool is_taker_ = random_.chance(0.6);
  bool is_by_name_ = is_taker_ && random_.chance(0.5);
  int now_ = 0;
  std::multiset<int> faults_at_;
  std::string story_ = is_by_name_ ? "by name; " : "";
  std::map<int, Truth> truths_;
  std::vector<NodeEntry> record_;
  std::uint32_t boots_ = 0;

  Process source_{"source", Role::kSource};
  Epoch epoch_ = 0;
  int led_at_ = 0;
  int no_input_until_ = 0;
  FrameNumber number_ = 0;
  std::vector<FrameNumber> numbers_;
  // The frames that were published, and those for which the source had no input.
  std::map<int, Epoch> epochs_;
  std::map<int, Epoch> pauses_;

  std::vector<Host> hosts_;
  std::deque<Receiver> receivers_;
  std::int64_t connections_ = 0;
  const Host* last_hub_ = nullptr;
  int calls_at_ = 0;
  int refused_at_ = 0;
  int swaps_at_ = 0;
  bool has_been_served_ = false;
  /// And has not tried to call since.
  bool has_hung_up_ = false;
  bool was_dropped_ = false;
};

}  // namespace lockstep
