#include "lab/sim/input_path.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

/// As srt-live-transmit does: it gives up a silent peer, and holds its input while it calls again.
constexpr Duration kSrtGivesUp = 5s;
constexpr Duration kSrtBacklog = 1s;

}  // namespace

InputPath::InputPath(const World& world, NodeIndex source, EventSink& events)
    : world_(world),
      events_(events),
      spec_(world.scenario().source.input),
      is_srt_(spec_.srt == world.nodes()[source].name),
      tells_of_loss_(is_srt_ || spec_.rtp),
      random_(world.random("input", source)),
      sockets_(world.feeds()) {}

void InputPath::add(TrueTime sent, size_t feed, ByteView bytes) {
  Socket& socket = sockets_[feed];
  if (socket.waiting >= kSocketPackets) {
    // The kernel says when a socket has overflowed, even if the transport counts nothing.
    if (!tells_of_loss_ && socket.join == io::Join::kFollows) socket.join = io::Join::kAfterLoss;
    return lose(feed);
  }
  if (std::exchange(last_sent_, sent) != sent) {
    const Duration delay = (is_srt_ ? InputSpec::kSrtLatency : 0ms) +
                           from_seconds(to_seconds(spec_.jitter) * random_.uniform());
    last_arrived_ = std::max(last_arrived_, sent + delay);
  }
  ++socket.waiting;
  waiting_.push_back({feed,
                      last_arrived_,
                      {.bytes{bytes.begin(), bytes.end()},
                       .join = std::exchange(socket.join, io::Join::kFollows),
                       .lost = std::exchange(socket.lost, 0),
                       .under_way = true,
                       .may_hide_loss = !tells_of_loss_,
                       .is_connected = is_srt_}});
}

void InputPath::lose(size_t feed) { sockets_[feed].lost += tells_of_loss_ ? 1 : 0; }

void InputPath::hand_over() {
  if (is_srt_ || !history_) return open();
  waiting_.insert(waiting_.begin(), history_->begin(), history_->end());
  for (Socket& socket : sockets_) {
    socket.merge.reset();
    socket.past.emplace();
  }
  replayed_ = std::exchange(history_, std::nullopt)->size();
}

io::InputHandover InputPath::handover_of(size_t feed, LocalTime now) const {
  return sockets_[feed].merge ? sockets_[feed].merge->hand_over(now) : io::InputHandover{};
}

void InputPath::open() {
  history_.reset();
  replayed_ = 0;
  waiting_.clear();
  for (Socket& socket : sockets_) socket = {.join = io::Join::kNewSender};
}

void InputPath::thaw(TrueTime now) {
  readable_from_ = now + from_seconds(to_seconds(spec_.thaw) * random_.uniform());
  if (!is_srt_ || now < frozen_at_ + kSrtGivesUp) return;
  std::erase_if(waiting_, [&](const Datagram& held) { return held.arrived < now - kSrtBacklog; });
  for (Socket& socket : sockets_)
    socket = {.join = io::Join::kNewSender, .merge = std::move(socket.merge)};
  for (Datagram& held : waiting_) {
    held.arrived = last_arrived_ = std::max(last_arrived_, now + InputSpec::kSrtLatency);
    Socket& socket = sockets_[held.feed];
    if (socket.waiting++ == 0) held.chunk.join = std::exchange(socket.join, io::Join::kFollows);
  }
}

void InputPath::read(TrueTime now, const Oscillator& oscillator, Host& host) {
  const LocalTime local = oscillator.read(now);
  for (; next_time() <= now; waiting_.pop_front()) {
    auto& [feed, arrived, chunk] = waiting_.front();
    Socket& socket = sockets_[feed];
    --(replayed_ > 0 ? replayed_ : socket.waiting);
    if (history_) history_->push_back(waiting_.front());
    if (!socket.merge) {
      socket.merge = std::make_unique<io::Legs>(std::vector<std::string>{}, events_);
      socket.merge->list({}, {socket.merge->open("input", {.has_history = !is_srt_})});
    }
    chunk.arrived = std::min(local, oscillator.read(arrived));
    if (socket.past) {
      socket.past->emplace_back(0, std::move(chunk));
    } else {
      socket.merge->set_shed(host.is_shed(world_.feed_name(feed)));
      socket.merge->add(local, 0, std::move(chunk));
    }
  }
  for (size_t feed = 0; feed < sockets_.size(); ++feed) {
    const std::unique_ptr<io::Legs>& merge = sockets_[feed].merge;
    Node* node = merge ? host.feed(world_.feed_name(feed)) : nullptr;
    auto past = std::exchange(sockets_[feed].past, std::nullopt);
    if (node == nullptr) continue;
    host.note_input(node->feed(), merge->added_at());
    merge->set_slack(node->input_slack());
    if (past) merge->take_over(local, node->inherited_input(), *std::move(past), node->input());
    merge->advance(local, node->input());
  }
}

}  // namespace lockstep::lab
