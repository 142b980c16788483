#include "app/status/takers.h"

#include <random>

#include "core/control/right_end.h"

namespace lockstep {
namespace {

/// After its right has ended, a receiver may take so long to answer for its last frames.
constexpr Duration kLinger = 6s;
constexpr Duration kLossOver = 4s;

}  // namespace

class Takers::Taker {
 public:
  Taker(Takers& all, std::string site)
      : all_(all),
        site_(std::move(site)),
        desk_(all.collector_.open()),
        telemetry_(all.router_, std::bind_front(&Taker::status, this), std::random_device{}(),
                   [this](Inbox inbox) { all_.collector_.collect(desk_, std::move(inbox)); },
                   {.roll = [this](LocalTime now,
                                   auto /*date*/) { return all_.edge_.viewpoint(now).roll; },
                    .take_deliveries = [this] { return outputs(); },
                    .amend = [this](NodeSummary& summary) { summary.last_mile = last_mile_; }}) {
    telemetry_.begin_beside(all.edge_);
  }

  Telemetry& telemetry() { return telemetry_; }
  void note_right(LocalTime now) { had_right_at_ = now; }
  [[nodiscard]] bool is_over(LocalTime now) const {
    const Duration linger = telemetry_.awaits_outputs() ? kLongestHeld : kLinger;
    return now > had_right_at_ + linger || !all_.outputs_.contains(site_);
  }

  void observe_frame(const Frame& frame) {
    has_played_ = true;
    telemetry_.observe_frame(frame);
  }

  void stop(LocalTime now, Farewell farewell) {
    telemetry_.stop(now, farewell);
    all_.collector_.close(desk_);
  }

  void close(LocalTime now) {
    telemetry_.close(now);
    all_.collector_.close(desk_);
  }

  [[nodiscard]] std::vector<OutputDeliveries> outputs() const {
    return all_.outputs_.contains(site_) ? all_.outputs_.at(site_)
                                         : std::vector<OutputDeliveries>{};
  }

 private:
  void measure(LocalTime now) {
    last_mile_ = {};
    for (const OutputDeliveries& output : outputs()) {
      last_mile_.add(output.last_mile);
      if (std::ranges::any_of(output.frames, &FrameFate::taken)) answered_at_ = now;
    }
    // A receiver that has gone reports no loss, and its last round trip is of no use.
    if (now > answered_at_ + kLossOver / 2) last_mile_.round_trip.reset();
    if (now < sampled_at_ + kLossOver && loss_) return;
    const LastMile before = std::exchange(sample_, last_mile_);
    sampled_at_ = now;
    loss_.reset();
    if (sample_.sent <= before.sent || sample_.reported_lost < before.reported_lost) return;
    loss_ = std::min(1.0F, static_cast<float>(sample_.reported_lost - before.reported_lost) /
                               static_cast<float>(sample_.sent - before.sent));
  }

  NodeStatus status(LocalTime now) {
    measure(now);
    const NodeStatus& edge = all_.edge_.status();
    NodeStatus own{
        .feed = edge.feed,
        .name = taker_name(site_, edge.name),
        .region = edge.region,
        .site = site_,
        .state = edge.state == NodeState::kLive && !has_played_ ? NodeState::kStarting : edge.state,
        .date = edge.date,
        .date_offset = edge.date_offset,
        .timeline = edge.timeline,
        .epoch = edge.epoch,
        .latency = edge.latency,
        .clock = edge.clock};
    if (last_mile_.round_trip && loss_) own.parent = {edge.name, *last_mile_.round_trip, *loss_};
    return own;
  }

  Takers& all_;
  std::string site_;
  CollectorThread::Desk desk_;
  Telemetry telemetry_;
  LocalTime had_right_at_ = kLongAgo;
  bool has_played_ = false;
  LastMile last_mile_;
  LocalTime answered_at_ = kLongAgo;
  LastMile sample_;
  LocalTime sampled_at_ = kLongAgo;
  std::optional<float> loss_;
};

Takers::Takers(Router& router, Telemetry& edge, CollectorThread& collector, Leftovers& leftovers,
               std::function<void(TakersRights)> set_rights)
    : router_(router),
      edge_(edge),
      collector_(collector),
      leftovers_(leftovers),
      set_rights_(std::move(set_rights)) {}

Takers::~Takers() = default;

std::vector<OutputDeliveries> Takers::share_out(std::vector<OutputDeliveries> outputs) {
  outputs_.clear();
  std::vector<OutputDeliveries> own;
  for (OutputDeliveries& output : outputs) {
    auto& list = output.site.empty() ? own : outputs_[output.site];
    list.push_back(std::move(output));
  }
  // An edge that serves only takers has done its part once it has a frame ready for them.
  if (own.empty() && !outputs_.empty()) own.push_back({"takers", on_offer_});
  on_offer_.clear();
  return own;
}

void Takers::handle_from_node(LocalTime now, const Sender& sender, ByteView message) {
  edge_.handle_from_node(now, sender, message);
}

void Takers::handle_from_source(LocalTime now, ByteView message) {
  edge_.handle_from_source(now, message);
  for (const auto& [site, taker] : running_) taker->telemetry().handle_from_source(now, message);
}

void Takers::observe(const Event& event) {
  edge_.observe(event);
  if (event.name == "stall") {
    stall_ = event;
  } else if (event.name == "resume") {
    stall_.reset();
  } else if (event.name != "gap" && event.name != "hole") {
    return;
  }
  for (const auto& [site, taker] : running_) taker->telemetry().observe(event);
}

void Takers::observe_frame(const Frame& frame) {
  edge_.observe_frame(frame);
  note_delivery(on_offer_, frame, true);
  for (const auto& [site, taker] : running_) {
    if (has_right(site, frame)) taker->observe_frame(frame);
  }
}

void Takers::observe_late_frame(const Frame& frame) {
  edge_.observe_late_frame(frame);
  for (const auto& [site, taker] : running_) {
    if (has_right(site, frame)) taker->telemetry().observe_late_frame(frame);
  }
}

bool Takers::has_right(const std::string& site, const Frame& frame) const {
  const auto times = rights_.times.find(site);
  return times != rights_.times.end() &&
         times->second.meets({frame.capture_utc, frame.capture_utc + 1ns});
}

void Takers::tick(LocalTime now) {
  edge_.tick(now);
  if (outputs_.empty() && rights_.times.empty() && running_.empty()) return;
  const Viewpoint here = edge_.viewpoint(now);
  rights_.times.clear();
  for (const auto& [site, outputs] : outputs_) {
    if (std::ranges::all_of(outputs, &OutputDeliveries::is_closing)) continue;
    const Spans times(here.periods_of(taker_name(site, edge_.status().name), kLetGoBefore));
    if (times.meets({here.roll.today - here.latency, here.roll.today})) {
      if (!running_.contains(site)) {
        running_[site] = std::make_unique<Taker>(*this, site);
        if (stall_) running_[site]->telemetry().observe(*stall_);
      }
      running_[site]->note_right(now);
    }
    if (running_.contains(site)) rights_.times[site] = times;
  }
  set_rights_(rights_);
  for (auto one = running_.begin(); one != running_.end();) {
    Taker& taker = *one->second;
    if (taker.is_over(now)) {
      taker.stop(now, Farewell::kLeft);
      leftovers_.add(now, taker.telemetry().leftover());
      one = running_.erase(one);
    } else {
      taker.telemetry().tick(now);
      ++one;
    }
  }
}

void Takers::stop(LocalTime now, Farewell farewell) {
  edge_.stop(now, farewell);
  for (const auto& [site, taker] : running_) taker->stop(now, farewell);
}

void Takers::leave(LocalTime now) {
  edge_.leave(now);
  for (const auto& [site, taker] : running_) taker->telemetry().leave(now);
}

void Takers::follow_outputs(LocalTime now, std::vector<OutputDeliveries> outputs) {
  edge_.follow_outputs(now, share_out(std::move(outputs)));
  for (const auto& [site, taker] : running_) {
    if (outputs_.contains(site)) taker->telemetry().follow_outputs(now, taker->outputs());
  }
}

bool Takers::awaits_outputs() const {
  const auto awaits = [](const auto& one) { return one.second->telemetry().awaits_outputs(); };
  return edge_.awaits_outputs() || std::ranges::any_of(running_, awaits);
}

void Takers::close(LocalTime now) {
  edge_.close(now);
  for (const auto& [site, taker] : running_) taker->close(now);
}

void Takers::add_undelivered(std::vector<Undelivered>& all) const {
  const auto add = [&all](const Telemetry& one) {
    const NodeStatus& status = one.status();
    if (!status.name.empty())
      all.push_back({status.feed, status.name, one.boot(), one.oldest_kept()});
  };
  add(edge_);
  for (const auto& [site, taker] : running_) add(taker->telemetry());
}

std::vector<LateEntries> Takers::leftovers() const {
  std::vector<LateEntries> all{edge_.leftover()};
  for (const auto& [site, taker] : running_) all.push_back(taker->telemetry().leftover());
  return all;
}

}  // namespace lockstep
