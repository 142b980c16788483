#include "core/account/axis.h"

namespace lockstep {
namespace {

/// A host's date drifts against feed time, and a new label for each microsecond would help nobody.
constexpr Duration kSameLabel = 1ms;

/// What is known of one timeline, on the dates that it began with.
struct Timeline {
  std::uint32_t id = 0;
  Dating first;
  Span reach;
  /// How far its date had been stepped by its end.
  Duration stepped{};
  std::uint8_t format = 0;
  /// By host.
  std::map<const HostRecord*, std::vector<Span>> played;

  [[nodiscard]] UtcTime last_date() const { return reach.moved(stepped).to; }

  void add(const Spell& spell) {
    const Span span = spell.span.moved(spell.dating.step_to(first));
    if (span.to >= reach.to) stepped = first.step_to(spell.dating);
    reach = {std::min(reach.from, span.from), std::max(reach.to, span.to)};
    format = std::max(format, spell.format);
  }

  void add(const HostRecord& host, const Run& run) {
    const Span span = played[&host].emplace_back(run.span.moved(run.dating.step_to(first)));
    reach = {std::min(reach.from, span.from), std::max(reach.to, span.to)};
  }

  /// When a fast date is put right, a new timeline bears dates that the last one had. A host that
  /// played both at the same dates tells that from two that really ran side by side.
  [[nodiscard]] bool is_apart_from(const Timeline& other) const {
    return id != 0 && other.id != 0 && std::ranges::any_of(played, [&](const auto& host) {
             const auto same = other.played.find(host.first);
             return same != other.played.end() &&
                    (Spans(host.second, kSliver) & Spans(same->second, kSliver)).total() > kSliver;
           });
  }
};

std::vector<Timeline> timelines_of(Spells spells, std::span<const HostRecord* const> hosts) {
  std::ranges::stable_sort(spells, {},
                           [](const Spell& one) { return one.span.from - one.dating.offset; });
  std::map<std::uint32_t, Timeline> by_id;
  for (const Spell& spell : spells) {
    const std::uint32_t id = spell.dating.timeline;
    by_id.try_emplace(id, Timeline{id, spell.dating, spell.span}).first->second.add(spell);
  }
  for (const HostRecord* host : by_id.size() > 1 ? hosts : hosts.first(0)) {
    for (const auto& [id, boot] : host->boots) {
      for (const Run& run : boot.frames.played) {
        if (const auto its = by_id.find(run.dating.timeline); its != by_id.end())
          its->second.add(*host, run);
      }
    }
  }
  std::vector<Timeline> timelines;
  timelines.reserve(by_id.size());
  for (auto& [id, timeline] : by_id) timelines.push_back(std::move(timeline));
  std::ranges::stable_sort(timelines, {}, &Timeline::last_date);
  return timelines;
}

}  // namespace

Axis::Axis(const FeedRecord& feed, std::span<const HostRecord* const> hosts) {
  Spells spells;
  for (const Spells* some : {&feed.on_air, &feed.no_input, &feed.off_air, &feed.led})
    spells.insert(spells.end(), some->begin(), some->end());
  for (const Run& run : feed.played.played) spells.push_back({run.span, run.dating, false, 0});
  lay_out(spells, hosts);

  std::map<UtcTime, Duration> to_dates;
  for (const Spell& spell : spells) {
    const Duration step = step_of(spell.span.from, spell.dating);
    to_dates.try_emplace(spell.span.moved(step).from, -step);
  }
  labels_.push_back({kAllTime, to_dates.empty() ? 0s : to_dates.begin()->second});
  for (const auto& [from, to_date] : to_dates) {
    if (to_date < labels_.back().to_date + kSameLabel &&
        to_date > labels_.back().to_date - kSameLabel) {
      continue;
    }
    labels_.back().moments.to = from;
    labels_.push_back({{from, kAllTime.to}, to_date});
  }
}

void Axis::lay_out(const Spells& spells, std::span<const HostRecord* const> hosts) {
  const std::vector<Timeline> timelines = timelines_of(spells, hosts);
  std::vector<Span> placed;
  std::vector<Span> holes;
  // From a date to the axis. A timeline that is moved takes all later ones with it.
  Duration shift{};
  for (const Timeline& timeline : timelines) {
    for (size_t earlier = 0; earlier < placed.size(); ++earlier) {
      if (timeline.is_apart_from(timelines[earlier]))
        shift = std::max(shift, placed[earlier].to + kUnseenPause - timeline.reach.from);
    }
    shift = std::clamp(shift, -kForever, kForever);
    offsets_[timeline.id] = std::clamp(timeline.first.offset + shift, -kForever, 2 * kForever);
    const Span span = timeline.reach.moved(shift);
    if (!placed.empty() && timeline.format >= kRecordFormat)
      holes.push_back({placed.back().to, span.from});
    placed.push_back(span);
    shift -= timeline.stepped;
  }
  between_timelines_ = Spans(std::move(holes)) - Spans(std::move(placed));
}

Duration Axis::step_of(UtcTime date, const Dating& dating) const {
  if (const auto known = offsets_.find(dating.timeline); known != offsets_.end())
    return known->second - dating.offset;
  const Spans moments = when({date, date + 1ns});
  return moments.empty() ? 0s : moments.hull().from - date;
}

Spans Axis::place(const Spells& spells) const {
  std::vector<Span> spans;
  spans.reserve(spells.size());
  for (const Spell& spell : spells) spans.push_back(place(spell.span, spell.dating));
  return Spans(std::move(spans));
}

Run Axis::place(Run run) const {
  run.to_date = -step_of(run.span.from, run.dating);
  run.span = run.span.moved(-run.to_date);
  return run;
}

Runs Axis::place(Runs runs) const {
  for (Run& run : runs) run = place(std::move(run));
  sort_by_time(runs);
  return runs;
}

Spans Axis::when(const Span& dates) const {
  std::vector<Span> spans;
  for (const auto& [moments, to_date] : labels_) {
    const Span span = dates.moved(-to_date);
    spans.push_back({std::max(span.from, moments.from), std::min(span.to, moments.to)});
  }
  return Spans(std::move(spans));
}

Spans Axis::dates_of(const Spans& moments) const {
  std::vector<Span> spans;
  for (const Label& label : labels_) {
    for (const Span& span : label.moments& moments) spans.push_back(span.moved(label.to_date));
  }
  return Spans(std::move(spans));
}

}  // namespace lockstep
