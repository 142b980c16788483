#include "app/record/as_run_line.h"

#include "app/record/as_run_seal.h"
#include "app/record/json.h"

namespace lockstep {
namespace {

constexpr size_t kLinesInBlock = 2048;
constexpr size_t kBlocksAhead = 8;

Duration microseconds_at(const Json& line, const char* key) {
  const auto count = line.value(key, std::int64_t{0});
  return std::clamp(count, -kForever / 1us, 2 * kForever / 1us) * 1us;
}

/// No line has one, and the library would cast it to an integer though it may not fit.
bool has_fraction(const Json& line, int depth = 3) {
  const auto has_one = [depth](const Json& value) { return has_fraction(value, depth - 1); };
  return line.is_structured() ? depth > 0 && std::ranges::any_of(line, has_one)
                              : line.is_number_float();
}

NodeEntry entry_of(const Json& line) {
  const UtcTime from{microseconds_at(line, "from_us")};
  const std::string role = line.at("role");
  const std::string site = line.at("site");
  NodeEntry named{
      .feed = line.value("feed", ""),
      .node = line.value("node", site),
      .site = site,
      .role = role == to_string(Role::kEdge)    ? Role::kEdge
              : role == to_string(Role::kRelay) ? Role::kRelay
                                                : Role::kSource,
      .boot = line.at("boot"),
      .number = line.at("n"),
      .entry = {
          .kind = line.at("kind"),
          .from = from,
          .to = from + std::max<Duration>(microseconds_at(line, "us"), 0s),
          .subject = line.value("subject", ""),
          .message = line.value("message", ""),
          .output = line.value("output", ""),
          .epoch = line.value("epoch", Epoch{0}),
          .first = line.value("first", FrameNumber{0}),
          .last = line.value("last", FrameNumber{0}),
          .frames = line.value("frames", std::uint64_t{0}),
          .holes = line.value("holes", std::vector<std::uint16_t>{}),
          .timed = line.value("timed", false),
          .spoiled = microseconds_at(line, "spoiled_us"),
          .clock_error = microseconds_at(line, "clock_us"),
          .dating = {line.value("timeline", std::uint32_t{0}), microseconds_at(line, "offset_us")},
          .bytes = line.contains("bytes") ? std::optional<std::uint64_t>(line.at("bytes"))
                                          : std::nullopt,
          .least_spare = line.contains("spare_us")
                             ? std::optional(microseconds_at(line, "spare_us"))
                             : std::nullopt,
          .untold = microseconds_at(line, "untold_us"),
          .is_planned = line.value("planned", false),
          .is_repeated = line.value("repeated", false),
          .format = line.value("v", std::uint8_t{3}),
          .is_pause = line.value("pause", false),
          .frame_time =
              std::clamp<Duration>(line.value("frame_ns", std::int64_t{0}) * 1ns, 0s, 24h),
          .issued = UtcTime{line.value("issued_ns", std::int64_t{0}) * 1ns},
          .decided = {line.value("generation", std::uint32_t{0}),
                      line.value("decision", std::uint64_t{0})},
          .may_be_apart = line.value("apart", false),
          .unevenness = std::clamp<Duration>(microseconds_at(line, "uneven_us"), 0s, 24h),
          .is_from_log = line.value("from_log", false)}};
  for (const Json& period : line.value("periods", Json::array())) {
    named.entry.periods.push_back(
        {UtcTime{microseconds_at(period, "from_us")}, UtcTime{microseconds_at(period, "to_us")}});
  }
  // Format 3 kept the date of an edge's key in the place of a frame number.
  if (Entry& entry = named.entry; entry.says_who_is_owed() && entry.first != 0)
    entry.issued = UtcTime{static_cast<Duration::rep>(entry.first) * 1ns};
  return named;
}

}  // namespace

std::string as_run_line(const NodeEntry& named) {
  const Entry& entry = named.entry;
  const std::string& site = named.site.empty() ? named.node : named.site;
  const auto from_us = entry.from.time_since_epoch() / 1us;
  Json line{{"feed", named.feed}, {"site", site},      {"role", to_string(named.role)},
            {"boot", named.boot}, {"n", named.number}, {"kind", entry.kind},
            {"from_us", from_us}};
  const auto add = [&line](const char* key, const auto& value) {
    if (value != std::decay_t<decltype(value)>{}) line[key] = value;
  };
  if (named.node != site) line["node"] = named.node;
  add("us", entry.to.time_since_epoch() / 1us - from_us);
  add("output", entry.output);
  add("epoch", entry.epoch);
  add("first", entry.first);
  add("last", entry.last);
  add("frames", entry.frames);
  add("holes", entry.holes);
  add("timed", entry.timed);
  add("spoiled_us", entry.spoiled / 1us);
  add("clock_us", entry.clock_error / 1us);
  add("timeline", entry.dating.timeline);
  add("offset_us", entry.dating.offset / 1us);
  if (entry.bytes) line["bytes"] = *entry.bytes;
  if (entry.least_spare) line["spare_us"] = *entry.least_spare / 1us;
  add("untold_us", entry.untold / 1us);
  add("planned", entry.is_planned);
  add("repeated", entry.is_repeated);
  add("pause", entry.is_pause);
  add("frame_ns", entry.frame_time / 1ns);
  add("issued_ns", entry.issued.time_since_epoch() / 1ns);
  for (const auto& [from, to] : entry.periods) {
    line["periods"].push_back(
        {{"from_us", from.time_since_epoch() / 1us}, {"to_us", to.time_since_epoch() / 1us}});
  }
  add("generation", entry.decided.generation);
  add("decision", entry.decided.index);
  add("apart", entry.may_be_apart);
  add("uneven_us", entry.unevenness / 1us);
  add("from_log", entry.is_from_log);
  // Sources pass on entries that an earlier release stored, so a file can hold several formats.
  line["v"] = entry.format;
  add("subject", entry.subject);
  add("message", entry.message);
  return json_text(line);
}

std::optional<NodeEntry> parse_as_run_line(std::string_view text) {
  try {
    const Json line = Json::parse(text);
    if (has_fraction(line)) return std::nullopt;
    return entry_of(line);
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

AsRunLines::Line* AsRunLines::next() {
  const auto parse = [](std::vector<Line> lines) {
    for (Line& line : lines) {
      if (!looks_like_stamp(line.text)) line.entry = parse_as_run_line(line.text);
    }
    return lines;
  };
  while (taken_ == block_.size()) {
    while (file_ && ahead_.size() < kBlocksAhead) {
      std::vector<Line> lines;
      for (std::string text; lines.size() < kLinesInBlock && std::getline(file_, text);) {
        lines.push_back({text});
      }
      ahead_.push_back(std::async(std::launch::async, parse, std::move(lines)));
    }
    if (ahead_.empty()) return nullptr;
    block_ = ahead_.front().get();
    ahead_.pop_front();
    taken_ = 0;
  }
  return &block_[taken_++];
}

}  // namespace lockstep
