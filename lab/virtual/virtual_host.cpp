#include "lab/virtual/virtual_host.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

constexpr Duration kDateEvery = 250ms;
constexpr Duration kLongestDrain = 10s;
/// So that a node that always asks to be woken at once cannot stop time.
constexpr Duration kShortestSleep = 20us;

}  // namespace

VirtualHost::VirtualHost(Setup setup, Disk& disk, VirtualMachine& machine)
    : machine_(machine),
      disk_(disk),
      role_(setup.credentials.certificate.role),
      random_(stable_hash(text_of(setup.seed))),
      host_(std::move(setup.settings), setup.credentials, setup.seed, *this, machine.now()) {
  host_.control().handle_date(machine.now(), machine.date());
  host_.control().restore(machine.now(), disk.decisions);
  host_.restore_memory(disk.memory);
  // However it ends, the disk gets all that it holds.
  host_.note_memory_stored(UINT64_MAX);
  host_.restore_clocks(machine.now(), machine.date(), disk.clocks);
  if (!setup.handed_over.empty()) host_.take_over(machine.now(), machine.date(), setup.handed_over);
  host_.set_feeds(machine.now(), std::move(setup.feeds));
}

VirtualHost::~VirtualHost() {
  if (has_handed_over_) return;
  disk_.memory = host_.take_unsaved_memory().value_or(disk_.memory);
  disk_.clocks = host_.save_clocks(last_turn_, date_of_last_turn_);
}

LocalTime VirtualHost::take_turn(const std::function<void(Host&)>& read) {
  const LocalTime now = last_turn_ = machine_.now();
  date_of_last_turn_ = machine_.date();
  if (now >= date_due_) {
    date_due_ = now + kDateEvery;
    host_.handle_date(now, machine_.date());
  }
  read(host_);
  host_.advance(now);
  if (!has_handed_over_) host_.control().store_at_once(now, disk_.decisions);
  leftovers_.advance(now);
  return std::max(std::min(host_.next_wake(), date_due_), now + kShortestSleep);
}

void VirtualHost::terminate() {
  if (role_ == Role::kRelay) host_.drain(machine_.now());
  exit_by_ = machine_.now() + (role_ == Role::kRelay ? kLongestDrain : Duration{});
}

bool VirtualHost::has_exited() const {
  return exit_by_ && (machine_.now() >= *exit_by_ || host_.drained());
}

void VirtualHost::close_record() {
  for (Node* node : host_.feeds()) watches_.at(node)->telemetry.stop(machine_.now());
}

Bytes VirtualHost::hand_over() {
  if (role_ != Role::kEdge) close_record();
  has_handed_over_ = true;
  disk_.memory = host_.take_unsaved_memory().value_or(disk_.memory);
  return host_.hand_over(machine_.now(), machine_.date(), machine_.has_channel());
}

void VirtualHost::take_last_entries(VirtualHost& predecessor) {
  if (role_ != Role::kEdge) return;
  predecessor.close_record();
  for (const Node* node : predecessor.host().feeds())
    leftovers_.add(machine_.now(), predecessor.telemetry(*node).leftover());
}

MutableBytes VirtualHost::add_datagram(LineIndex line, const Address& to, size_t size) {
  if (!has_handed_over_) return machine_.add_datagram(line, to, size);
  unsent_.resize(size);
  return unsent_;
}

void VirtualHost::seal(Cipher& key, MutableBytes datagrams, size_t size) {
  if (!has_handed_over_) machine_.seal(key, datagrams, size);
}

FrameOutput& VirtualHost::output_for(const std::string& feed) {
  return outputs_.try_emplace(feed, machine_, feed).first->second;
}

VirtualHost::Watch::Watch(Host& host, Node& node, Disk& disk, std::uint64_t seed)
    : collector(~seed),
      telemetry(
          node.router(), [&node](LocalTime now) { return node.status(now); }, seed,
          [this, &disk](Inbox inbox) {
            const LocalTime now = inbox.viewpoint.now;
            Harvest harvest = collector.collect(std::move(inbox));
            for (Errand& errand : harvest.errands) telemetry.run(now, std::move(errand));
            if (!disk.as_run) return;
            std::ranges::move(harvest.entries, std::back_inserter(*disk.as_run));
            if (!harvest.wants_past) return;
            std::vector<NodeEntry> past = *disk.as_run;
            std::erase_if(past, [&](const NodeEntry& named) {
              return named.feed != telemetry.status().feed;
            });
            collector.recall(past);
          },
          lookups_in(host, node)) {
  node.attach(Channel::kTelemetry, telemetry);
}

void VirtualHost::feed_opened(LocalTime /*now*/, Node& node) {
  watches_[&node] = std::make_unique<Watch>(host_, node, disk_, random_.next());
}

void VirtualHost::feed_closing(LocalTime now, Node& node) {
  const std::unique_ptr<Watch> watch = std::move(watches_.extract(&node).mapped());
  watch->telemetry.stop(now, Farewell::kLeft);
  leftovers_.add(now, watch->telemetry.leftover());
}

LocalTime VirtualHost::run_jobs(LocalTime now, size_t count,
                                const std::function<void(size_t)>& job) {
  const JobRunner* runner = machine_.job_runner();
  if (runner == nullptr) return Platform::run_jobs(now, count, job);
  (*runner)(count, job);
  return now;
}

std::vector<TakenCue> VirtualHost::Output::play(LocalTime now, Duration /*shift*/,
                                                std::vector<Cue> cues) {
  for (const Cue& cue : cues) machine_.foresee(feed_, *cue.frame);
  return play_due(now, cues, [this](const Cue& cue) {
    if (machine_.now() > cue.latest) return false;
    machine_.play(feed_, cue.frame);
    return true;
  });
}

}  // namespace lockstep::lab
