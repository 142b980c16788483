#include "lab/sim/machine.h"

#include <algorithm>

#include "core/link/wire.h"
#include "lab/world/encoder.h"
#include "lab/world/new_plan.h"
#include "lab/world/switch_order.h"

namespace lockstep::lab {
namespace {

/// About what a socket buffer of 8 MB holds.
constexpr size_t kSocketPackets = 3500;
/// About that of a host with a few feeds.
constexpr size_t kPartBytes = 900;

TrueTime next_in(const std::deque<PacketPtr>& socket) {
  return socket.empty() ? kEndOfTime : socket.front()->passage.arrival;
}

void deliver(std::deque<PacketPtr>& socket, PacketPtr packet, TrueTime when) {
  packet->passage.arrival = when;
  if (socket.size() >= kSocketPackets) return;
  // Lines have queues of their own, so one may overtake the other.
  auto place = socket.end();
  while (place != socket.begin() && place[-1]->passage.arrival > when) --place;
  socket.insert(place, std::move(packet));
}

}  // namespace

SimulatedMachine::SimulatedMachine(const World& world, NodeIndex index, Network& network,
                                   Checker& checker, const JobRunner& run_jobs)
    : world_(world),
      index_(index),
      network_(network),
      checker_(checker),
      run_jobs_(run_jobs),
      port_(world, index),
      cutter_(
          [this](const Sighting& frame) { checker_.frame_output(index_, frame, feed_being_cut_); }),
      oscillator_(kNodesStart, world.clock(index, 0)),
      processor_(world, index),
      input_(world, index, *this) {
  if (std::ranges::count(world.scenario().source.input.legs, index, &LegSpec::source) > 0) {
    for (size_t feed = 0; feed < world.feeds(); ++feed)
      legs_.emplace_back(world, index, feed, static_cast<EventSink&>(*this));
  }
  start_program(kNodesStart);
}

NodeSettings SimulatedMachine::settings() const {
  return world_.settings(index_, [this](NodeLine end) {
    return network_.address_of(end, world_.nodes()[end.node].known_by());
  });
}

void SimulatedMachine::start_program(TrueTime now) {
  stop_program();
  now_ = timer_ = listen_at_ = now;
  for (InputLegs& legs : legs_) legs.open(now);
  const NodeSpec& spec = world_.nodes()[index_];
  if (world_.has_channel(index_)) channel_.emplace(spec.name, spec.twin.has_value());
  make_program({});
}

Duration SimulatedMachine::prepare_inputs() {
  Duration longest{};
  if (world_.nodes()[index_].role != Role::kSource) return longest;
  for (Node* node : program_->host().feeds()) {
    const size_t feed = world_.feed_named(node->feed());
    longest = std::max(longest,
                       node->prepare_handover(now(), has_legs() ? legs_[feed].handover(now())
                                                                : input_.handover_of(feed, now())));
  }
  return longest;
}

void SimulatedMachine::follow_upgrade() {
  if (predecessor_) {
    timer_ = std::min(timer_, oscillator_.when(predecessor_->take_turn([](Host&) {})));
    if (predecessor_->host().has_played_out(now()))
      program_->take_last_entries(*std::exchange(predecessor_, nullptr));
  }
  if (upgrade_at_ == kEndOfTime || predecessor_) return;
  const TrueTime ready_at = upgrade_at_ + prepare_inputs();
  if (now_ < ready_at) return;
  if (now_ > ready_at + Host::kLongestWaitToHandOver) {
    upgrade_at_ = kEndOfTime;
    return report({Severity::kError, "upgrade_failed", "that would cost frames"});
  }
  if (!program_->host().can_hand_over(now())) return;
  upgrade_at_ = kEndOfTime;
  earlier_clock_bytes_ = clock_bytes();
  predecessor_ = std::move(program_);
  input_.hand_over();
  for (InputLegs& legs : legs_) legs.hand_over(now_);
  make_program(predecessor_->hand_over());
  timer_ = now_;
  report({.name = "upgraded", .message = "the new program has taken over"});
}

void SimulatedMachine::make_program(Bytes handed_over) {
  program_ = std::make_unique<VirtualHost>(
      VirtualHost::Setup{.settings = settings(),
                         .credentials = world_.credentials(index_, kSimulatedDate),
                         .seed = world_.secret("start", index_, starts_++),
                         .feeds = planned_feeds(),
                         .handed_over = std::move(handed_over)},
      disk_, *this);
  program_->host().set_priority(world_.priority());
  if (world_.nodes()[index_].role != Role::kSource) return;
  program_->host().control().file(this->now(), world_.rights(world_.authority(), kSimulatedDate));
}

void SimulatedMachine::stop_program() {
  const std::uint64_t stray = program_ ? program_->host().stray_bytes() : 0;
  if (stray > 0 && index_ >= world_.first_edge()) {
    checker_.breach(index_, {"no_right", world_.nodes()[index_].name, stray, now_,
                             "bytes of feeds that are not its own had reached it by then"});
  }
  earlier_clock_bytes_ = clock_bytes();
  program_.reset();
  predecessor_.reset();
  upgrade_at_ = kEndOfTime;
  outputs_.clear();
  replies_ = {};
  socket_.clear();
  input_.open();
}

TrueTime SimulatedMachine::next_readable() const {
  TrueTime next = std::min(next_in(socket_), input_.next_time());
  for (const InputLegs& legs : legs_) next = std::min(next, legs.next_time(oscillator_));
  return next;
}

TrueTime SimulatedMachine::next_turn() const {
  if (!program_ || pauses_ > 0) return kEndOfTime;
  const TrueTime readable = std::max(next_readable(), listen_at_);
  return std::max({now_, busy_until_, std::min(timer_, readable)});
}

void SimulatedMachine::run_until(TrueTime end) {
  Inbox& inbox = network_.inbox(index_);
  inbox.collect();
  while (true) {
    const TrueTime turn = next_turn();
    if (step_download(std::min({turn, inbox.next_arrival(), end}))) continue;
    if (inbox.next_arrival() <= turn && inbox.next_arrival() < end) {
      receive(inbox.pop());
    } else if (turn < end) {
      now_ = turn;
      take_turn();
    } else {
      break;
    }
  }
  now_ = end;
}

bool SimulatedMachine::step_download(TrueTime end) {
  const std::pair<Download*, Download::Half>* first = nullptr;
  for (const auto& entry : downloads_) {
    const TrueTime next = entry.first->next_time(entry.second);
    if (next < end) std::tie(first, end) = std::pair(&entry, next);
  }
  if (first != nullptr) first->first->step(first->second, end, port_);
  return first != nullptr;
}

void SimulatedMachine::add_download(TrueTime now, Download& download, Download::Half half) {
  std::erase_if(downloads_, [now](const auto& entry) { return entry.first->end() <= now; });
  downloads_.emplace_back(&download, half);
}

bool SimulatedMachine::is_addressed_by(const Packet& packet) const {
  return packet.to_address ==
             network_.address_of({index_, packet.faces.to_line}, packet.faces.to) &&
         packet.faces.to != lost_face_;
}

Face SimulatedMachine::face_towards(const Address& peer) {
  if (world_.nodes()[index_].attachment == Attachment::kOneAddress) return Face::kUsual;
  const Address chosen = replies_.source_for(oscillator_.read(now_), peer);
  if (chosen != Address{}) return Network::face_of(chosen);
  return lost_face_ == Face::kUsual ? Face::kNamed : Face::kUsual;
}

void SimulatedMachine::receive(PacketPtr packet) {
  if (!is_addressed_by(*packet)) return;
  const Passage passage = packet->passage;
  passage.corrupt(packet->bytes());
  for (int copy = 1; copy <= passage.copies; ++copy) {
    const auto through = port_.receive(passage.arrival, packet->from, packet->size, packet->faces);
    if (!through || !program_) continue;
    PacketPtr kept = copy < passage.copies ? new_packet() : nullptr;
    if (kept) *kept = *packet;
    deliver(socket_, std::exchange(packet, std::move(kept)), *through);
  }
}

void SimulatedMachine::take_turn() {
  written_in_turn_.clear();
  timer_ = oscillator_.when(program_->take_turn([this](Host& host) {
    read_sockets(host);
    follow_plan(host);
    if (channel_) channel_->follow(now(), host);
  }));
  listen_at_ = std::min(listen_at_, now_ + program_->host().patience());
  if (processor_.takes_time()) {
    const Duration busy = processor_.end_turn();
    busy_until_ = now_ + busy;
    if (index_ < world_.first_edge()) program_->host().note_busy(now(), busy);
    program_->host().note_turn(now() + busy, busy);
  }
  follow_upgrade();
  if (program_->has_exited()) stop_program();
}

void SimulatedMachine::read_sockets(Host& host) {
  const LocalTime local = now();
  const auto arrived = [&](const Packet& packet) {
    return std::min(local, oscillator_.read(packet.passage.arrival));
  };
  if (next_readable() <= now_) listen_at_ = now_ + host.patience();
  for (; next_in(socket_) <= now_; socket_.pop_front()) {
    Packet& packet = *socket_.front();
    processor_.hear();
    if (world_.nodes()[index_].attachment != Attachment::kOneAddress) {
      replies_.note(local, packet.from_address, packet.to_address);
    }
    host.handle_datagram(local, arrived(packet), packet.faces.to_line, packet.from_address,
                         packet.bytes());
  }
  input_.read(now_, oscillator_, host);
  for (size_t feed = 0; feed < legs_.size(); ++feed)
    legs_[feed].read(now_, oscillator_, *host.feed(world_.feed_name(feed)));
}

MutableBytes SimulatedMachine::add_datagram(LineIndex line, const Address& to, size_t size) {
  processor_.send(to);
  const std::optional<NodeLine> owner = network_.owner_of(to);
  is_for_source_ = owner && owner->node == 0;
  const Faces faces{face_towards(to), Network::face_of(to), line, owner ? owner->line : Line{}};
  if (faces.from == lost_face_) replies_ = {};
  const bool routable =
      owner && owner->node != index_ && size <= kMaxPacketBytes && faces.from != lost_face_;
  const Passage passage = routable ? port_.send(now_, owner->node, size, faces) : Passage{};
  if (passage.copies == 0) {
    scrap_.resize(std::max(scrap_.size(), size));
    return {scrap_.data(), size};
  }
  PacketPtr packet = new_packet();
  packet->from = index_;
  packet->from_address = network_.address_of({index_, line}, faces.from);
  packet->faces = faces;
  packet->to_address = to;
  packet->passage = passage;
  packet->passage.arrival = std::max(passage.arrival, now_ + network_.least_delay());
  packet->size = size;
  // The node fills it after it is posted, which is safe: nobody opens it before the next run.
  const MutableBytes room = packet->bytes();
  network_.inbox(owner->node).post(std::move(packet), packets_sent_++);
  return room;
}

void SimulatedMachine::seal(Cipher& key, MutableBytes datagrams, size_t size) {
  if (now_ >= kMeasuredStart && now_ < world_.measured_end()) {
    for (size_t at = 0; at < datagrams.size(); at += size) {
      const ByteView message = datagrams.subspan(at + sizeof(wire::DataHeader), size - kSealBytes);
      sent_.count(message);
      if (is_for_source_) sent_to_source_.count(message);
    }
  }
  seal_datagrams(key, datagrams, size);
}

void SimulatedMachine::report(Event event) {
  const LogLine line = LogLine::from(event);
  const auto written = std::ranges::find(written_in_turn_, line.first);
  const bool tells_of_write = line.event == "playing" && written != written_in_turn_.end();
  checker_.logged(
      index_, present() + (tells_of_write ? written - written_in_turn_.begin() : 0) * 1us, line);
  log_.push_back({now_, index_, std::move(event)});
}

void SimulatedMachine::foresee(const std::string& feed, const Frame& frame) {
  if (channel_) channel_->foresee(feed, frame);
}

void SimulatedMachine::play(const std::string& feed, const FramePtr& frame) {
  feed_being_cut_ = world_.feed_named(feed);
  cutter_.cut_at(main_pid_of(world_.feed_spec(feed_being_cut_)));
  // A microsecond apart, so that the checker can tell which frame of a burst a log line means.
  cutter_.add(present() + std::ssize(written_in_turn_) * 1us, frame->bytes);
  processor_.write_frame(frame->bytes.size());
  written_in_turn_.push_back(frame->number);
  cutter_.flush();
  played_.emplace_back(feed_being_cut_, outputs_[feed_being_cut_].add(now_, *frame));
  played_.back().second.frame = frame;
  if (const auto sequence = channel_ ? channel_->offer(feed, *frame) : std::nullopt) {
    Sighting seen = sighting_of(frame->bytes, main_pid_of(world_.feed_spec(feed_being_cut_)));
    seen.first_byte = now_;
    checker_.channel_output(index_, {seen, sequence});
  }
}

void SimulatedMachine::add_input(TrueTime when, size_t feed, ByteView bytes) {
  if (!program_) return;
  input_cuts_ > 0 ? input_.lose(feed) : input_.add(when, feed, bytes);
}

void SimulatedMachine::pay_for_frame(size_t bytes) {
  if (program_ && input_cuts_ == 0) processor_.take_in_frame(bytes);
}

void SimulatedMachine::begin_fault(TrueTime now, const Fault& fault) {
  switch (fault.kind) {
    case FaultKind::kKill:
      ++downs_;
      stop_program();
      disk_ = {};
      planned_at_ = kNodesStart;
      followed_ = {};
      break;
    case FaultKind::kLoseAddress:
      lost_face_ = fault.face;
      break;
    case FaultKind::kDrain:
      ++downs_;
      if (program_) program_->terminate();
      if (program_ && program_->has_exited()) stop_program();
      timer_ = now;
      break;
    case FaultKind::kUpgrade:
      if (!program_) break;
      input_.begin_history();
      for (InputLegs& legs : legs_) legs.begin_history();
      upgrade_at_ =
          now + (world_.nodes()[index_].role == Role::kSource ? Host::kReplayedInput : 0s);
      break;
    case FaultKind::kPause:
    case FaultKind::kStall:
      if (pauses_++ == 0) input_.freeze(now);
      break;
    case FaultKind::kCutInput:
      ++input_cuts_;
      break;
    case FaultKind::kClockStep:
      oscillator_.step_date(fault.add);
      break;
    case FaultKind::kClockDrift:
      sound_drift_ppm_ = oscillator_.drift_ppm();
      add_drift(now, fault.drift_ppm - sound_drift_ppm_);
      break;
    case FaultKind::kNewPort:
      network_.change_port(index_);
      break;
    case FaultKind::kNewAddress:
      network_.change_host(index_);
      break;
    default:
      break;
  }
}

void SimulatedMachine::end_fault(TrueTime now, const Fault& fault) {
  switch (fault.kind) {
    case FaultKind::kKill:
      oscillator_ = Oscillator(now, world_.clock(index_, ++boots_));
      [[fallthrough]];
    case FaultKind::kDrain:
      if (--downs_ == 0) start_program(now);
      break;
    case FaultKind::kLoseAddress:
      lost_face_.reset();
      break;
    case FaultKind::kPause:
    case FaultKind::kStall:
      if (--pauses_ == 0) input_.thaw(now);
      break;
    case FaultKind::kCutInput:
      --input_cuts_;
      break;
    case FaultKind::kClockStep:
      oscillator_.step_date(-fault.add);
      break;
    case FaultKind::kClockDrift:
      add_drift(now, sound_drift_ppm_ - oscillator_.drift_ppm());
      break;
    case FaultKind::kNewPort:
    case FaultKind::kNewAddress:
      begin_fault(now, fault);
      break;
    default:
      break;
  }
}

void SimulatedMachine::issue(TrueTime now, const Fault& control, bool begins) {
  if (!program_ || pauses_ > 0) {
    throw ScenarioError(world_.scenario().name + ": a control is given at " +
                        world_.nodes()[index_].name + ", which is not running then");
  }
  now_ = timer_ = now;
  if (control.kind == FaultKind::kPlan || control.kind == FaultKind::kSwitch)
    return propose(control);
  program_->host().control().issue(oscillator_.read(now),
                                   world_.order(control, begins, kSimulatedDate));
}

void SimulatedMachine::propose(const Fault& order) {
  Control& control = program_->host().control();
  const auto try_again = [this, order](LocalTime /*at*/, const DeskAnswer& answer) {
    if (answer.outcome.kind == Outcome::Kind::kOvertaken) propose(order);
  };
  const auto draft = [=, this, &control](LocalTime at, const DeskAnswer& settled) {
    if (settled.outcome.kind != Outcome::Kind::kDone) return;
    const DecisionLog& log = *control.log();
    const Change change =
        order.kind == FaultKind::kSwitch
            ? change_of_switch(log.facts(), switch_order(world_, order, kSimulatedDate),
                               kSimulatedDate + (order.begin - kMeasuredStart))
            : new_plan(world_, order, log.facts(), kSimulatedDate,
                       [](NodeIndex, const Credentials&) { return Bytes(kPartBytes); });
    control.serve(
        at, {.kind = DeskRequest::Kind::kPropose, .entry = log.draft(change, world_.authority())},
        try_again);
  };
  control.serve(now(), {.kind = DeskRequest::Kind::kSettle, .have = control.log()->position()},
                draft);
}

std::vector<FeedSettings> SimulatedMachine::planned_feeds() const {
  std::vector<FeedSettings> feeds = world_.feed_settings(index_);
  std::erase_if(feeds, [this](const FeedSettings& feed) {
    return !world_.is_planned(world_.feed_named(feed.name), planned_at_);
  });
  return feeds;
}

void SimulatedMachine::follow_plan(Host& host) {
  const Position& head = host.control().decisions()->position();
  if (head.index == followed_.index) return;
  followed_ = head;
  const std::optional<SealedPart> part = host.control().own_part();
  if (!part) return;
  planned_at_ = kNodesStart + (part->version - kSimulatedDate);
  host.set_feeds(now(), planned_feeds());
}

void SimulatedMachine::look_up_contacts() {
  if (program_) program_->host().set_join(settings().join);
}

void SimulatedMachine::add_drift(TrueTime now, double ppm) {
  oscillator_.set_drift(now, oscillator_.drift_ppm() + ppm);
  timer_ = now;
}

std::optional<NodeStatus> SimulatedMachine::status(TrueTime now) const {
  return program_ ? std::optional(program_->host().status(oscillator_.read(now))) : std::nullopt;
}

std::uint64_t SimulatedMachine::clock_bytes() const {
  std::uint64_t bytes = earlier_clock_bytes_;
  if (!program_) return bytes;
  for (const Node* node : program_->host().feeds())
    bytes += node->status(now()).clock.traffic_bytes;
  return bytes;
}

}  // namespace lockstep::lab
