#include "lab/real/emulator.h"

#include <linux/sock_diag.h>

#include <algorithm>

#include "lab/real/priority.h"
#include "os/http/loop.h"

namespace lockstep::lab {
namespace {

/// Sockets are read in sweeps, which spares the nodes the cost of waking us for each packet.
/// Two of these are the shortest one-way delay that is kept exactly.
constexpr Duration kSweepGap = 200us;
/// The emulator's own jitter, unless the load needs several couriers.
constexpr Duration kTick = 100us;
constexpr NodeIndex kNodesForEachCourier = 24;
constexpr double kMbpsForEachCourier = 3000;

size_t couriers_for_load(const World& world) {
  double mbps = 0;
  for (size_t feed = 0; feed < world.feeds(); ++feed)
    mbps +=
        world.feed_spec(feed).mbps * static_cast<double>(world.takers(feed) + world.first_edge());
  return 1 + static_cast<size_t>(mbps / kMbpsForEachCourier);
}

}  // namespace

Emulator::Emulator(const World& world, const TrueClock& clock, Loopback& loopback,
                   std::optional<NodeIndex> unbound, Observer observer)
    : clock_(clock),
      loopback_(loopback),
      ipv6_(world.scenario().network.ipv6),
      unbound_(unbound),
      observer_(std::move(observer)) {
  raise_open_file_limit();
  for (NodeIndex node = 0; node < world.size(); ++node) {
    const Line lines = world.nodes()[node].lines;
    if (lines > 1 && ipv6_) throw std::runtime_error("`run` has two lines only over IPv4");
    Site& site = sites_.emplace_back(world, node);
    const std::uint16_t own_port = lines > 1 ? loopback.unclaimed_port() : 0;
    for (Line line = 0; line < lines; ++line) {
      Address& inside = site.inside.emplace_back(fresh_address());
      if (lines > 1) inside.port = own_port;
      by_private_address_[inside] = {node, line};
      show_face({node, line}, fresh_address());
    }
  }
  const size_t for_load = couriers_for_load(world);
  outboxes_.resize(std::max<size_t>(for_load, 1 + (world.size() / kNodesForEachCourier)));
  // Under such a load every tick has packets, and the couriers together wake as often as one.
  const Duration tick = kTick * static_cast<int>(for_load);
  while (couriers_.size() < outboxes_.size()) {
    couriers_.emplace_back(clock, tick, std::bind_front(&Emulator::admit, this));
  }
  thread_ = std::jthread(std::bind_front(&Emulator::work, this));
}

Address Emulator::public_address(NodeIndex node, Line line) {
  const std::scoped_lock lock(sites_[node].mutex);
  return sites_[node].faces.at(line)->address;
}

void Emulator::begin_fault(const Fault& fault) {
  for (Site& site : sites_) {
    const std::scoped_lock lock(site.mutex);
    site.port.add_fault(fault);
  }
  move_node(fault);
  if (fault.kind != FaultKind::kDownload) return;
  const std::scoped_lock lock(downloads_mutex_);
  running_downloads_.push_back(&downloads_.emplace_back(fault));
}

void Emulator::end_fault(const Fault& fault) { move_node(fault); }

void Emulator::move_node(const Fault& fault) {
  for (size_t place = 0; place < sites_[fault.target].inside.size(); ++place) {
    const NodeLine end{fault.target, static_cast<Line>(place)};
    if (fault.kind == FaultKind::kNewPort) {
      show_face(end, loopback_.with_new_port(public_address(end.node, end.line)));
    } else if (fault.kind == FaultKind::kNewAddress) {
      show_face(end, fresh_address());
    }
  }
}

PortCounters Emulator::counters(NodeIndex node) {
  const std::scoped_lock lock(sites_[node].mutex);
  return sites_[node].port.counters();
}

std::map<std::uint32_t, std::uint64_t> Emulator::downloaded() {
  const std::scoped_lock lock(downloads_mutex_);
  std::map<std::uint32_t, std::uint64_t> bytes;
  for (const Download& download : downloads_)
    bytes[download.fault_id()] = download.measured_bytes();
  return bytes;
}

Lateness Emulator::lateness() {
  Lateness all;
  for (Courier& courier : couriers_) all.add(courier.lateness());
  return all;
}

std::uint64_t Emulator::overflows() const {
  std::uint64_t total = 0;
  for (const Face& face : faces_) total += overflows_of(face.socket);
  return total;
}

Address Emulator::fresh_address() { return ipv6_ ? loopback_.next_ipv6() : loopback_.next_host(); }

void Emulator::show_face(NodeLine end, const Address& address) {
  Face& face = faces_.emplace_back(end, address);
  poller_.add(face.socket.descriptor(), face);
  const std::scoped_lock lock(sites_[end.node].mutex);
  if (Face* old = std::exchange(sites_[end.node].faces.at(end.line), &face)) old->retired = true;
}

void Emulator::work(const std::stop_token& stop) {
  raise_priority(kWorldPriority);
  while (!stop.stop_requested()) {
    // Whatever was sent before the horizon is found by this sweep, so it can be routed in the order
    // of sending, as a node's uplink would see it. The rest waits for the next.
    const TrueTime horizon = clock_.now();
    const bool idle = collected_.empty() && next_download_ == kEndOfTime;
    poller_.visit_ready(idle ? 20ms : 0ms, [this](Face& face) { collect(face); });
    std::ranges::sort(collected_, {}, [](const Parcel& p) { return std::pair{p.due, p.serial}; });
    const auto rest = std::ranges::upper_bound(collected_, horizon, {}, &Parcel::due);
    std::for_each(collected_.begin(), rest, [this](Parcel& parcel) {
      if (next_download_ < parcel.due) run_downloads(parcel.due);
      route(std::move(parcel));
    });
    run_downloads(horizon);
    collected_.erase(collected_.begin(), rest);
    for (size_t i = 0; i < couriers_.size(); ++i) couriers_[i].take(outboxes_[i]);
    std::this_thread::sleep_for(kSweepGap);
  }
}

void Emulator::collect(Face& face) {
  const StampReader arrival;
  TrueTime latest = kNodesStart;
  while (const ReceivedDatagram* datagram = face.receiver.next()) {
    if (unbound_ && by_private_address_.try_emplace(datagram->from, NodeLine{*unbound_}).second) {
      sites_[*unbound_].inside = {datagram->from};
    }
    const auto sender = by_private_address_.find(datagram->from);
    if (sender == by_private_address_.end() || face.retired) continue;
    latest = std::max(latest, clock_.at(arrival(datagram->stamp)));
    collected_.push_back({.due = latest,
                          .serial = serial_++,
                          .from = sender->second.node,
                          .to = face.owner.node,
                          .faces = {.from_line = sender->second.line, .to_line = face.owner.line},
                          .destination = private_address(face.owner.node, face.owner.line),
                          .bytes = copy_to_slab(datagram->bytes),
                          .slab = slab_});
  }
}

MutableBytes Emulator::copy_to_slab(ByteView bytes) {
  if (slab_room_.size() < bytes.size()) {
    slab_ = std::make_shared_for_overwrite<Slab>();
    slab_room_ = *slab_;
  }
  std::ranges::copy(bytes, slab_room_.begin());
  return std::exchange(slab_room_, slab_room_.subspan(bytes.size())).first(bytes.size());
}

void Emulator::route(Parcel parcel) {
  Site& site = sites_[parcel.from];
  const std::scoped_lock lock(site.mutex);
  site.latest = std::max(site.latest, parcel.due);
  const Passage passage = site.port.send(site.latest, parcel.to, parcel.bytes.size(), parcel.faces);
  if (passage.copies == 0) return;
  passage.corrupt(parcel.bytes);
  const TrueTime sent = std::exchange(parcel.due, passage.arrival);
  if (observer_) observer_(sent, parcel);
  const Face& face = *site.faces.at(parcel.faces.from_line);
  parcel.via = &face.socket;
  parcel.source = face.address;
  std::vector<Parcel>& outbox = outboxes_[parcel.to % outboxes_.size()];
  if (passage.copies > 1) outbox.push_back(parcel);
  outbox.push_back(std::move(parcel));
}

void Emulator::run_downloads(TrueTime end) {
  const std::scoped_lock lock(downloads_mutex_);
  std::erase_if(running_downloads_, [end](const Download* one) { return one->end() <= end; });
  while (true) {
    std::tuple first{kEndOfTime, size_t{}, Download::Half::kSender};
    for (size_t i = 0; i < running_downloads_.size(); ++i) {
      for (const auto half : {Download::Half::kSender, Download::Half::kReceiver}) {
        first = std::min(first, {running_downloads_[i]->next_time(half), i, half});
      }
    }
    const auto [when, place, half] = first;
    next_download_ = when;
    if (when >= end) return;
    Site& site = sites_[running_downloads_[place]->node_of(half)];
    const std::scoped_lock site_lock(site.mutex);
    running_downloads_[place]->step(half, when, site.port);
  }
}

std::optional<TrueTime> Emulator::admit(const Parcel& parcel) {
  Site& site = sites_[parcel.to];
  const std::scoped_lock lock(site.mutex);
  return site.port.receive(parcel.due, parcel.from, parcel.bytes.size(), parcel.faces);
}

std::uint64_t overflows_of(const UdpSocket& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t size = sizeof figures;
  getsockopt(socket.descriptor(), SOL_SOCKET, SO_MEMINFO, figures.data(), &size);
  return figures[SK_MEMINFO_DROPS];
}

}  // namespace lockstep::lab
