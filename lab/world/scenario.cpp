#include "lab/world/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <span>
#include <sstream>

#include "lab/world/section.h"

namespace lockstep::lab {
namespace {

constexpr std::array<std::string_view, 32> kFaultNames{
    "kill",         "pause",        "isolate",    "mute",        "deafen",   "cut",
    "degrade",      "reroute",      "clock_step", "clock_drift", "drain",    "upgrade",
    "new_port",     "new_address",  "drop_large", "throttle",    "download", "stall",
    "line_down",    "stop_encoder", "cut_input",  "cut_leg",     "hold_leg", "reconnect_leg",
    "lose_address", "pin",          "ban",        "revoke",      "latency",  "off_air",
    "plan",         "switch"};
constexpr std::array<std::string_view, 3> kAttachmentNames{"one", "two", "forwarded"};
constexpr std::array<std::string_view, 2> kFaceNames{"usual", "named"};
constexpr std::array<std::string_view, 4> kHiccupNames{"falter", "stutter", "pause", "rewind"};
constexpr std::array<std::string_view, 2> kSourceNames{"source", "standby"};

constexpr Range kShare{0, 1};
constexpr Range kSeconds{0, 1e7};
constexpr Range kLatencyMs{10, 60'000};
constexpr Range kMbps{0.01, 1e6};
constexpr Range kCoreSpeed{0.001, 64};
constexpr Range kThreads{1, 256};
constexpr Range kPpm{-1e4, 1e4};
constexpr Range kOffsetMs{-1e11, 1e11};
constexpr std::uint32_t kMostNodes = 20'000;
constexpr size_t kMostFeeds = 256;
constexpr std::ptrdiff_t kMostLegs = 4;
constexpr int kLongestChain = 8;

template <class Enum>
Enum read_choice(Section& section, std::string_view key, std::span<const std::string_view> names) {
  const auto name = std::ranges::find(names, section.text(key));
  if (name == names.end()) {
    section.fail(key, fmt::format("must be one of {}", fmt::join(names, ", ")));
  }
  return static_cast<Enum>(name - names.begin());
}

Attachment read_attachment(Section& section, std::string_view key) {
  return section.has(key) ? read_choice<Attachment>(section, key, kAttachmentNames)
                          : Attachment::kOneAddress;
}

SlateSpec read_slate(Section section) {
  const SlateSpec slate{.begin = at_second(section.number("from_s", {-60, 1e7}, -60)),
                        .end = at_second(section.number("until_s", kSeconds)),
                        .mbps = section.number("mbps", kMbps),
                        .full_keyframes = section.flag("full_keyframes")};
  section.finish();
  return slate;
}

HiccupSpec read_hiccup(Section& section) {
  HiccupSpec hiccup{.kind = read_choice<HiccupSpec::Kind>(section, "do", kHiccupNames),
                    .begin = at_second(section.number("at_s", kSeconds))};
  hiccup.end = hiccup.begin + from_seconds(section.number("for_s", kSeconds));
  section.finish();
  return hiccup;
}

LoopSpec read_loop(Section section) {
  const LoopSpec loop{.groups = static_cast<std::uint32_t>(section.whole("groups", {1, 1e6})),
                      .stamps_run_on = section.flag("stamps_run_on")};
  section.finish();
  return loop;
}

MuxerSpec read_muxer(Section section) {
  const MuxerSpec muxer{.repacks = section.flag("repacks"),
                        .stamps_later = from_ms(section.number("stamps_ms", {-1e7, 1e7}, 0))};
  section.finish();
  return muxer;
}

LegSpec read_leg(Section& section) {
  const LegSpec leg{.source = read_choice<size_t>(section, "at", kSourceNames),
                    .rtp = section.flag("rtp"),
                    .lag = from_ms(section.number("lag_ms", {0, 60'000}, 0)),
                    .second_muxer = section.flag("second_muxer"),
                    .slate = section.flag("slate")};
  section.finish();
  return leg;
}

/// Reads what the stream holds, as against its rate and timing.
void read_content(Section& section, FeedSpec& feed, const FeedSpec& usual) {
  feed.still = section.flag("still", usual.still);
  feed.tone = section.flag("tone", usual.tone);
  feed.nulls = section.flag("nulls", usual.nulls);
  feed.sound_alone = section.flag("sound_alone", usual.sound_alone);
  feed.scrambled = section.flag("scrambled", usual.scrambled);
  feed.stamps_every = section.whole("stamps_every", {1, 1e4}, usual.stamps_every);
  feed.fields = section.flag("fields", usual.fields);
  feed.programs = section.whole("programs", {1, 8}, usual.programs);
  feed.first_stamp = section.has("first_stamp_s")
                         ? from_seconds(section.number("first_stamp_s", {0, 9e4}))
                         : usual.first_stamp;
  feed.loop = section.has("loop") ? read_loop(section.table("loop")) : usual.loop;
  feed.second_muxer =
      section.has("second_muxer") ? read_muxer(section.table("second_muxer")) : usual.second_muxer;
  if (feed.sound_alone && (feed.tone || feed.programs > 1))
    section.fail("sound_alone", "allows no tone and no other program");
  if (feed.scrambled && (feed.second_muxer.repacks || feed.second_muxer.stamps_later != 0ms))
    section.fail("second_muxer", "cannot change scrambled pictures");
}

InputSpec read_input(Section section) {
  InputSpec input{.rtp = section.flag("rtp"),
                  .lag = from_ms(section.number("lag_ms", {-60'000, 60'000}, 0)),
                  .jitter = from_ms(section.number("jitter_ms", {0, 100}, 0)),
                  .thaw = from_ms(section.number("thaw_ms", {0, 1000}, 0))};
  if (section.has("srt"))
    input.srt = kSourceNames.at(read_choice<size_t>(section, "srt", kSourceNames));
  section.finish();
  return input;
}

/// Without `defaults`, the keys of FORMAT.md are required.
FeedSpec read_feed_keys(Section& section, const FeedSpec* defaults) {
  const FeedSpec usual = defaults != nullptr ? *defaults : FeedSpec{};
  const auto fallback = [defaults](double value) {
    return defaults != nullptr ? std::optional(value) : std::nullopt;
  };
  FeedSpec feed;
  feed.mbps = section.number("mbps", {0.05, 1000}, fallback(usual.mbps));
  feed.fps = section.number("fps", {1, 240}, fallback(usual.fps));
  feed.keyframe_every = section.whole("keyframe_every", {1, 1e4}, fallback(usual.keyframe_every));
  feed.keyframe_weight =
      section.number("keyframe_weight", {1, 100}, fallback(usual.keyframe_weight));
  feed.size_spread = section.number("size_spread", {0, 2}, fallback(usual.size_spread));
  feed.paced = section.flag("paced", usual.paced);
  feed.clock_ppm = section.number("clock_ppm", kPpm, usual.clock_ppm);
  read_content(section, feed, usual);
  feed.slate = section.has("slate") ? read_slate(section.table("slate")) : usual.slate;
  for (Section& hiccup : section.tables("hiccup")) feed.hiccups.push_back(read_hiccup(hiccup));
  if (feed.programs == 1 &&
      std::ranges::count(feed.hiccups, HiccupSpec::Kind::kRewind, &HiccupSpec::kind) > 0)
    section.fail("hiccup", "can rewind only one of several programs");
  return feed;
}

FeedSpec read_feed(Section section) {
  const FeedSpec feed = read_feed_keys(section, nullptr);
  section.finish();
  return feed;
}

std::string read_name(Section& section) {
  std::string name = section.text("name");
  const auto plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_';
  };
  if (name.empty() || name.size() > 32 || !std::ranges::all_of(name, plain)) {
    section.fail("name", "must be 1 to 32 letters, digits, dashes or underscores");
  }
  return name;
}

Line read_lines(Section& section, std::string_view key, Attachment attachment) {
  const auto lines = static_cast<Line>(section.whole(key, {1, kMostLines}, 1));
  if (lines > 1 && attachment != Attachment::kOneAddress) {
    section.fail(key, "needs one address on each line");
  }
  return lines;
}

ClockSpec read_clocks(Section section) {
  const ClockSpec clocks{.offset_ms = section.range("offset_ms", kOffsetMs),
                         .drift_ppm = section.range("drift_ppm", kPpm),
                         .wander_ppm = section.number("wander_ppm", {0, 100}, 0),
                         .right_dates = section.flag("right_dates")};
  section.finish();
  return clocks;
}

NetworkSpec read_network(Section section) {
  const NetworkSpec network{.edges_reach_edges = section.flag("edges_reach_edges", true),
                            .ipv6 = section.flag("ipv6"),
                            .join_one_relay = section.flag("join_one_relay")};
  section.finish();
  return network;
}

std::optional<BurstSpec> read_burst(Section& parent, std::string_view key) {
  if (!parent.has(key)) return std::nullopt;
  Section section = parent.table(key);
  const BurstSpec burst{.loss = section.number("loss", kShare),
                        .length = from_ms(section.number("ms", {1, 1e6})),
                        .mean_gap = from_seconds(section.number("every_s", {0.001, 1e6}))};
  section.finish();
  return burst;
}

bool has_region(const Scenario& scenario, std::string_view name) {
  return std::ranges::find(scenario.regions, name, &RegionSpec::name) != scenario.regions.end();
}

RegionSpec read_region(Section& section, const Scenario& scenario) {
  RegionSpec region;
  region.name = read_name(section);
  if (has_region(scenario, region.name)) section.fail("name", "is used by two regions");
  region.relays = section.whole("relays", {0, kMostNodes});
  region.edges = section.whole("edges", {0, kMostNodes});
  region.relay_uplink_mbps = section.optional_number("relay_uplink_mbps", kMbps);
  region.relay_core_mbps = section.optional_number("relay_core_mbps", kMbps);
  region.edge_downlink_mbps = section.optional_number("edge_downlink_mbps", kMbps);
  region.edge_core_speed = section.optional_number("edge_core_speed", kCoreSpeed);
  region.edge_threads = section.whole("edge_threads", kThreads, 1);
  region.trusted_clocks = section.whole("trusted_clocks", {0, 1.0 * region.edges}, 0);
  region.viewers = section.whole("viewers", {0, 1e10}, 0);
  region.nat = section.flag("nat");
  region.relay_attachment = read_attachment(section, "relay_addresses");
  region.edge_attachment = read_attachment(section, "edge_addresses");
  region.relay_lines = read_lines(section, "relay_lines", region.relay_attachment);
  region.edge_lines = read_lines(section, "edge_lines", region.edge_attachment);
  region.twins = section.flag("twins");
  region.node_burst = read_burst(section, "node_burst");
  section.finish();
  return region;
}

SourceSpec read_source(Section section, const Scenario& scenario) {
  SourceSpec source{.region = section.text("region"),
                    .uplink_mbps = section.optional_number("uplink_mbps", kMbps),
                    .downlink_mbps = section.optional_number("downlink_mbps", kMbps),
                    .core_speed = section.optional_number("core_speed", kCoreSpeed),
                    .threads = static_cast<std::uint32_t>(section.whole("threads", kThreads, 1)),
                    .trusted_clock = section.flag("trusted_clock"),
                    .standby = section.flag("standby"),
                    .second_encoder = section.flag("second_encoder"),
                    .attachment = read_attachment(section, "addresses")};
  source.lines = read_lines(section, "lines", source.attachment);
  if (section.has("input")) source.input = read_input(section.table("input"));
  for (Section& leg : section.tables("leg")) source.input.legs.push_back(read_leg(leg));
  const auto legs_at = [&](size_t place) {
    return std::ranges::count(source.input.legs, place, &LegSpec::source);
  };
  if (std::max(legs_at(0), legs_at(1)) > kMostLegs)
    section.fail("leg", fmt::format("may give a source {} legs", kMostLegs));
  if (legs_at(1) > 0 && !source.standby) section.fail("leg", "is at a standby, and there is none");
  if (!has_region(scenario, source.region)) section.fail("region", "names no [[region]]");
  if (source.input.lag != 0ms && !source.standby) section.fail("input", "has a lag and no standby");
  if (source.second_encoder && !source.standby) {
    section.fail("second_encoder", "needs standby = true");
  }
  section.finish();
  return source;
}

bool has_path(const Scenario& scenario, const std::string& one, const std::string& other) {
  return std::ranges::any_of(scenario.paths, [&](const PathSpec& path) {
    return std::minmax(path.first_region, path.second_region) == std::minmax(one, other);
  });
}

PathSpec read_path(Section& section, const Scenario& scenario) {
  PathSpec path;
  const std::vector<std::string> ends = section.texts("between");
  if (ends.size() != 2) section.fail("between", "must be a pair of regions");
  path.first_region = ends[0];
  path.second_region = ends[1];
  if (!has_region(scenario, path.first_region) || !has_region(scenario, path.second_region)) {
    section.fail("between", "names no [[region]]");
  }
  if (has_path(scenario, path.first_region, path.second_region)) {
    section.fail("between", "is the same as in an earlier [[path]]");
  }
  path.rtt_ms = section.range("rtt_ms", {0, 1e4});
  path.asymmetry = section.range("asymmetry", {-1, 1}, 0);
  path.loss = section.range("loss", kShare);
  path.jitter_ms = section.number("jitter_ms", {0, 1e3});
  path.reorder = section.number("reorder", kShare, 0);
  path.duplicate = section.number("duplicate", kShare, 0);
  path.corrupt = section.number("corrupt", kShare, 0);
  path.burst = read_burst(section, "burst");
  path.one_cable = section.flag("one_cable");
  section.finish();
  return path;
}

Line read_line(Section& section) { return section.whole("line", {0, kMostLines - 1}); }

LineLimit read_limit(Section& section) {
  LineLimit limit{.mbps = section.range("mbps", kMbps),
                  .vary_every = from_ms(section.number("vary_ms", {1, 1e6}, 200)),
                  .queue = from_ms(section.number("queue_ms", {0, 1e4}, 50)),
                  .policer = section.flag("policer"),
                  .bucket_bytes = 1000 * section.number("bucket_kb", {0, 1e5}, 0)};
  if (limit.policer && limit.bucket_bytes > 0) {
    if (section.has("queue_ms")) section.fail("queue_ms", "cannot go with a policer's bucket_kb");
    limit.queue = 0ms;
  }
  return limit;
}

void read_switch(Section& section, FaultSpec& fault) {
  if (section.has("for_s")) section.fail("for_s", "cannot undo a switch; give another");
  fault.feed = section.text("feed");
  fault.add = from_seconds(section.number("notice_s", {4, kSeconds.high}, 5));
}

void read_fault_details(Section& section, FaultSpec& fault) {
  switch (fault.kind) {
    case FaultKind::kCut:
    case FaultKind::kPin:
      fault.peer = section.text("peer");
      break;
    case FaultKind::kDegrade:
      fault.peer = section.text("peer");
      fault.loss = section.number("loss", kShare);
      break;
    case FaultKind::kReroute:
      fault.peer = section.text("peer");
      fault.add = from_ms(section.number("add_ms", {-1e4, 1e4}));
      break;
    case FaultKind::kDropLarge:
      fault.peer = section.text("peer");
      fault.bytes = section.whole("bytes", {68, 65535});
      break;
    case FaultKind::kClockStep:
      fault.add = from_ms(section.number("add_ms", kOffsetMs));
      break;
    case FaultKind::kClockDrift:
      fault.drift_ppm = section.number("drift_ppm", kPpm);
      break;
    case FaultKind::kThrottle:
      fault.limit = read_limit(section);
      if (section.has("line")) fault.line = read_line(section);
      break;
    case FaultKind::kDownload:
      if (section.has("rtt_ms") && !section.has("peer")) {
        fault.round_trip = from_ms(section.number("rtt_ms", {1, 1e4}));
        fault.upload = section.flag("upload");
      } else {
        fault.peer = section.text("peer");
      }
      if (section.has("line")) fault.line = read_line(section);
      break;
    case FaultKind::kLineDown:
      fault.line = read_line(section);
      break;
    case FaultKind::kReconnectLeg:
      fault.changes_muxer = section.flag("changes_muxer");
      [[fallthrough]];
    case FaultKind::kCutLeg:
    case FaultKind::kHoldLeg:
      fault.leg = section.whole("leg", {0, (2 * kMostLegs) - 1});
      if (fault.kind == FaultKind::kHoldLeg)
        fault.speed = section.optional_number("speed", {1.1, 1000});
      break;
    case FaultKind::kLoseAddress:
      fault.face = read_choice<Face>(section, "which", kFaceNames);
      break;
    case FaultKind::kLatency:
      fault.latency = from_ms(section.number("latency_ms", kLatencyMs));
      break;
    case FaultKind::kPlan:
      if (section.has("for_s")) section.fail("for_s", "cannot undo a plan");
      if (section.has("adds")) fault.adds = section.text("adds");
      break;
    case FaultKind::kSwitch:
      read_switch(section, fault);
      break;
    case FaultKind::kRevoke:
      if (section.has("for_s")) section.fail("for_s", "cannot undo a revocation");
      break;
    default:
      break;
  }
}

void read_fault(Section& section, std::vector<FaultSpec>& faults) {
  FaultSpec fault;
  fault.kind = read_choice<FaultKind>(section, "do", kFaultNames);
  if (is_control(fault.kind)) fault.via = section.has("via") ? section.text("via") : "source";
  const bool is_for_all = fault.kind == FaultKind::kLatency || fault.kind == FaultKind::kOffAir ||
                          fault.kind == FaultKind::kPlan;
  fault.node = is_for_all ? fault.via : section.text("node");
  read_fault_details(section, fault);
  if (fault.kind == FaultKind::kUpgrade && section.has("program"))
    fault.program = section.text("program");

  const double first = section.number("at_s", {second_of(kNodesStart), kSeconds.high});
  const bool ends = section.has("for_s");
  const Range length = section.range("for_s", {0.001, kSeconds.high}, 0.001);
  fault.stretch = from_seconds(length.high - length.low);
  fault.scatter = from_seconds(section.number("scatter_s", kSeconds, 0));
  const auto times = section.whole("times", {1, 1e4}, 1);
  const double period = section.number("every_s", {length.high, kSeconds.high},
                                       times == 1 ? std::optional(0.0) : std::nullopt);
  if (first + (period * static_cast<double>(times)) > 2 * kSeconds.high) {
    section.fail("times", "reaches past any run");
  }
  section.finish();
  if (!fault.adds.empty()) {
    // Its encoder starts once the plan must be in force everywhere, and the edges have locked.
    faults.push_back({.kind = FaultKind::kStopEncoder,
                      .begin = kNodesStart,
                      .end = at_second(first) + kObeyWithin + 5s,
                      .node = "source",
                      .feed = fault.adds});
  }
  for (std::uint64_t turn = 0; turn < times; ++turn) {
    fault.begin = at_second(first + (period * static_cast<double>(turn)));
    if (ends) fault.end = fault.begin + from_seconds(length.low);
    faults.push_back(fault);
  }
}

ExtraFeedSpec read_extra_feed(Section& section, const Scenario& scenario) {
  ExtraFeedSpec feed{read_feed_keys(section, &scenario.feed), read_name(section),
                     section.texts("regions")};
  if (feed.name == kMainFeed ||
      std::ranges::count(scenario.extra_feeds, feed.name, &ExtraFeedSpec::name) > 0) {
    section.fail("name", "is used by two feeds");
  }
  if (feed.regions.empty()) section.fail("regions", "is missing");
  for (const std::string& region : feed.regions) {
    if (!has_region(scenario, region)) section.fail("regions", "names no [[region]]");
  }
  section.finish();
  return feed;
}

void read_nodes(Section& root, Scenario& scenario) {
  std::uint64_t nodes = 0;
  std::uint64_t edges = 0;
  for (Section& section : root.tables("region")) {
    const RegionSpec& region = scenario.regions.emplace_back(read_region(section, scenario));
    nodes += region.relays + (region.edges * (region.twins ? 2 : 1));
    edges += region.edges;
  }
  if (edges == 0) root.fail("region", "must hold at least one edge");
  if (nodes > kMostNodes) root.fail("region", fmt::format("may hold {} nodes in all", kMostNodes));
  scenario.source = read_source(root.table("source"), scenario);
}

void require_all_paths(const Section& root, const Scenario& scenario) {
  for (const RegionSpec& one : scenario.regions) {
    for (const RegionSpec& other : scenario.regions) {
      if (has_path(scenario, one.name, other.name)) continue;
      root.fail("path", fmt::format("is missing between {} and {}", one.name, other.name));
    }
  }
}

Scenario read_scenario(Section root, Needs needs) {
  const bool whole = needs == Needs::kWholeWorld;
  Scenario scenario;
  scenario.length = from_seconds(
      root.number("seconds", {0.1, kSeconds.high}, whole ? std::nullopt : std::optional(60.0)));
  scenario.seed = root.whole("seed", {0, 9e15}, 1);
  scenario.latency = from_ms(root.number("latency_ms", kLatencyMs));
  read_nodes(root, scenario);
  if (whole || root.has("feed")) scenario.feed = read_feed(root.table("feed"));
  for (Section& section : root.tables("extra_feed")) {
    scenario.extra_feeds.push_back(read_extra_feed(section, scenario));
  }
  if (scenario.extra_feeds.size() >= kMostFeeds) {
    root.fail("extra_feed", fmt::format("may make {} feeds in all", kMostFeeds));
  }
  if (root.has("clocks")) scenario.clocks = read_clocks(root.table("clocks"));
  if (root.has("network")) scenario.network = read_network(root.table("network"));
  for (Section& section : root.tables("path")) {
    scenario.paths.push_back(read_path(section, scenario));
  }
  if (whole) require_all_paths(root, scenario);
  for (Section& section : root.tables("fault")) read_fault(section, scenario.faults);
  std::ranges::stable_sort(scenario.faults, {}, &FaultSpec::begin);
  root.finish();
  return scenario;
}

toml::table parse_toml(std::string_view text, const std::string& name) {
  try {
    return toml::parse(text, name);
  } catch (const toml::parse_error& error) {
    throw ScenarioError(
        fmt::format("{}: line {}: {}", name, error.source().begin.line, error.description()));
  }
}

/// Tables are merged key by key; anything else is replaced.
void merge(toml::table& base, toml::table& changes) {
  for (auto&& [key, value] : changes) {
    if (toml::table* inner = base[key].as_table(); inner != nullptr && value.is_table()) {
      merge(*inner, *value.as_table());
    } else {
      base.insert_or_assign(key, std::move(value));
    }
  }
}

/// Removes the key `set`, and returns its overrides.
std::vector<std::string> take_overrides(toml::table& root, const std::string& name) {
  const std::vector<std::string> overrides = Section(root, name).texts("set");
  root.erase("set");
  return overrides;
}

toml::table read_file(const std::filesystem::path& file, int depth) {
  const std::ifstream in(file);
  if (!in || std::filesystem::is_directory(file)) {
    throw ScenarioError(fmt::format("cannot read the scenario {}", file.string()));
  }
  std::ostringstream text;
  text << in.rdbuf();
  toml::table own = parse_toml(text.str(), file.stem().string());
  Section section(own, file.stem().string());
  if (!section.has("based_on")) return own;
  if (depth == kLongestChain) section.fail("based_on", "leads in a circle");

  toml::table base = read_file(file.parent_path() / section.text("based_on"), depth + 1);
  const std::vector<std::string> changes = take_overrides(own, file.stem().string());
  own.erase("based_on");
  merge(base, own);
  for (const std::string& assignment : changes) apply_override(base, assignment);
  return base;
}

Scenario make_scenario(toml::table root, const std::string& name,
                       const std::vector<std::string>& overrides, Needs needs) {
  for (const std::string& assignment : take_overrides(root, name)) apply_override(root, assignment);
  for (const std::string& assignment : overrides) apply_override(root, assignment);
  Scenario scenario = read_scenario(Section(root, name), needs);
  scenario.name = name;
  return scenario;
}

}  // namespace

std::vector<Duration> InputSpec::lags_at(size_t source) const {
  std::vector<Duration> lags;
  for (const LegSpec& leg : legs) {
    if (leg.source == source && !leg.slate) lags.push_back(lag_of(leg));
  }
  if (lags.empty()) lags.push_back(lag_at(source));
  return lags;
}

Duration InputSpec::most_lag() const {
  return std::max(std::ranges::max(lags_at(0)), std::ranges::max(lags_at(1)));
}

std::string_view to_string(FaultKind kind) { return kFaultNames.at(static_cast<size_t>(kind)); }

Scenario parse_scenario(std::string_view text, const std::string& name,
                        const std::vector<std::string>& overrides, Needs needs) {
  return make_scenario(parse_toml(text, name), name, overrides, needs);
}

Scenario load_scenario(const std::filesystem::path& file, const std::vector<std::string>& overrides,
                       Needs needs) {
  return make_scenario(read_file(file, 0), file.stem().string(), overrides, needs);
}

}  // namespace lockstep::lab
