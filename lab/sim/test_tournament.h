#pragma once

// Three minutes of whole nodes in virtual time, with their disks. A seed decides which are killed,
// stopped, frozen or cut off, when the encoder breaks off, and when a right is withdrawn. It keeps
// what the encoder made and what each decoder got, and what the walls said, and looks at no record.

#include <fmt/format.h>

#include <deque>
#include <set>

#include "app/status/assessment.h"
#include "core/link/test_network.h"
#include "core/ts/test_stream.h"
#include "lab/virtual/virtual_host.h"

namespace lockstep::lab {

class Tournament {
 public:
  static constexpr Duration kFrameTime = 40ms;
  /// Oslo has two hosts, and rome's right comes and goes.
  static constexpr std::array<std::string_view, 3> kSites{"lima", "oslo", "rome"};

  struct Spell {
    Duration from = kForever;
    Duration to = kForever;

    [[nodiscard]] bool holds(Duration at, Duration margin = {}) const {
      return at >= from - margin && at < to + margin;
    }
    [[nodiscard]] bool meets(const Spell& other) const {
      return from < other.to && other.from < to;
    }
  };

  /// In order and apart.
  struct Spells : std::vector<Spell> {
    using vector::vector;

    [[nodiscard]] bool holds(Duration at, Duration margin = {}) const {
      return std::ranges::any_of(*this, [&](const Spell& one) { return one.holds(at, margin); });
    }
    [[nodiscard]] bool meets(const Spell& other) const {
      return std::ranges::any_of(*this, [&](const Spell& one) { return one.meets(other); });
    }
  };

  enum class Kind : std::uint8_t {
    kAnyTrouble,
    /// Three matches. The sources are away for some or all of the second, and of the breaks.
    kSourcesAway,
    /// The encoder sends its pictures in lumps, and the sources are away once. In half of these
    /// worlds the feed waits for its match, and no site has a right before that.
    kLumps,
    /// While the sources are away or cut off, the relays confirm new rights and new times and names
    /// for a match. Some edges are down too.
    kNewPlans,
  };

  class Machine final : public test::TestHost, public VirtualMachine {
   public:
    Machine(Tournament& world, std::string own_name, Role own_role, std::string own_site = {})
        : TestHost(world.network_, world.network_.new_address()),
          name(std::move(own_name)),
          role(own_role),
          site(std::move(own_site)),
          world_(world) {}

    void start() {
      NodeSettings settings{.region = "region"};
      if (role == Role::kEdge && site != name) settings.site = site;
      for (const Machine& other : world_.machines_) {
        if (other.role != Role::kEdge && &other != this) settings.join.push_back(other.address);
      }
      next_frame_ = world_.frames_made();
      socket_.clear();
      started_at = network.now;
      program.emplace(VirtualHost::Setup{settings,
                                         test::test_credentials(name, role),
                                         digest_of(encode(network.random.next())),
                                         {{.standby = name == "spare"}}},
                      disk, *this);
    }

    const std::string name;
    const Role role;
    const std::string site;
    VirtualHost::Disk disk{.as_run = std::vector<NodeEntry>{}};
    std::optional<VirtualHost> program;
    LocalTime started_at{};
    bool is_frozen = false;
    bool is_cut_off = false;
    Spells troubles;

   private:
    /// About what a socket holds of this feed.
    static constexpr size_t kHeldFrames = 50;
    static constexpr size_t kHeldDatagrams = 300;

    void receive(LocalTime now, LineIndex /*line*/, const Address& from,
                 MutableBytes datagram) override {
      if (program && socket_.size() < kHeldDatagrams)
        socket_.emplace_back(now, from, Bytes(datagram.begin(), datagram.end()));
    }
    LocalTime advance(LocalTime now) override {
      if (!program || is_frozen) return now + 1s;
      const LocalTime next = program->take_turn([&](Host& host) {
        for (auto& [arrived, from, bytes] : std::exchange(socket_, {}))
          host.handle_datagram(now, arrived, 0, from, bytes);
        if (role == Role::kSource) read_input(now, host.feed()->input());
      });
      return role == Role::kSource && next_frame_ < world_.frames_.size()
                 ? std::min(next, world_.frames_[next_frame_].at)
                 : next;
    }
    void read_input(LocalTime now, InputSink& input) {
      const size_t made = world_.frames_made();
      for (size_t held = 0; next_frame_ < made; ++next_frame_) {
        const Made& frame = world_.frames_[next_frame_];
        if (++held <= kHeldFrames) input.handle_bytes(now, frame.at, frame.bytes);
        if (held == kHeldFrames + 1) input.handle_loss(now);
      }
    }
    [[nodiscard]] LocalTime now() const override { return network.now; }
    [[nodiscard]] UtcTime date() const override { return world_.date(); }
    MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override {
      return post(line, to, size);
    }
    void report(Event /*event*/) override {}
    void play(const std::string& /*feed*/, const FramePtr& frame) override {
      world_.decoded_[site].insert(digest_of(frame->bytes));
    }

    Tournament& world_;
    std::vector<std::tuple<LocalTime, Address, Bytes>> socket_;
    size_t next_frame_ = 0;
  };

  /// In frames.
  struct Count {
    int got = 0;
    int lacks = 0;
    /// On air, and while the site had its right.
    int got_owed = 0;
    int lacks_owed = 0;
    /// On air, not made, and while no source could see that. The report goes by the time there.
    int unseen = 0;
    /// Whether a host of the site lost its memory, with no time to close its record or with that.
    bool was_killed = false;
    bool was_stopped = false;
  };

  explicit Tournament(std::uint64_t seed, Kind kind = Kind::kAnyTrouble)
      : network_(seed), random_(~seed) {
    machines_.emplace_back(*this, "main", Role::kSource);
    if (random_.chance(0.5)) machines_.emplace_back(*this, "spare", Role::kSource);
    for (const char* relay : {"north", "south"}) machines_.emplace_back(*this, relay, Role::kRelay);
    for (const std::string edge : {"lima", "oslo-a", "oslo-b", "rome"})
      machines_.emplace_back(*this, edge, Role::kEdge, edge.substr(0, 4));
    for (const std::string_view site : kSites) decoded_.try_emplace(std::string(site));
    network_.loss = random_.chance(0.5) ? 0.02 : 0;
    network_.tamper = [this](const test::Datagram& datagram) {
      return std::ranges::none_of(machines_, [&](const Machine& one) {
        return one.is_cut_off && (one.address == datagram.from || one.address == datagram.to);
      });
    };
    if (kind == Kind::kSourcesAway) {
      plan_absence();
    } else if (kind == Kind::kLumps) {
      plan_lumps();
    } else if (kind == Kind::kNewPlans) {
      plan_changes();
    } else {
      if (random_.chance(0.6)) plan_break();
      if (random_.chance(0.6)) plan_withdrawal();
      for (auto faults = 1 + random_.below(4); faults > 0; --faults) plan_fault();
    }
    make_frames();
    run();
  }

  [[nodiscard]] const std::deque<Machine>& machines() const { return machines_; }
  /// Of capture times.
  [[nodiscard]] static Span span(const Spell& time = whole()) {
    return {date_at(time.from), date_at(time.to)};
  }
  [[nodiscard]] static Spell whole() { return {0s, kEnd}; }
  [[nodiscard]] const Spells& breaks() const { return off_air_; }
  [[nodiscard]] UtcTime date() const { return date_at(network_.now - kZero); }
  [[nodiscard]] static bool has_run_all_along(const Machine& one) { return one.started_at < kZero; }
  [[nodiscard]] const std::string& story() const { return story_; }
  [[nodiscard]] int event_count() const { return event_count_; }

  /// What was in force from some time on, in a world of kNewPlans.
  struct Plan {
    Duration from;
    std::vector<std::string> holders;
    std::string name;
    Spell match;
  };
  [[nodiscard]] const std::vector<Plan>& plans() const { return plans_; }
  /// When the sources were away, in a world of that kind or of kLumps.
  [[nodiscard]] const Spell& absence() const { return absence_; }

  /// What a source that ran and had its line showed, once a second.
  struct Look {
    Duration at;
    std::string source;
    Assessment assessment;
  };
  [[nodiscard]] const std::vector<Look>& looks() const { return looks_; }
  /// Whether a site was owed frames all through this time, and got none.
  [[nodiscard]] bool is_dark(std::string_view site, const Spell& time) const {
    return std::ranges::none_of(frames_,
                                [&](const Made& frame) {
                                  return time.holds(frame.at - kZero) &&
                                         decoded_.at(std::string(site)).contains(frame.digest);
                                }) &&
           !off_air_.meets(time) && !(site == "rome" && withdrawn_.meets(time));
  }
  /// Whether no node and no encoder had any trouble in this time.
  [[nodiscard]] bool is_calm(const Spell& time) const {
    return (!silence_.meets(time) || !off_air_.empty()) &&
           std::ranges::none_of(machines_,
                                [&](const Machine& one) { return one.troubles.meets(time); });
  }

  [[nodiscard]] Count count(const std::string& site, const Spell& time) const {
    Count count{.was_killed = killed_.contains(site), .was_stopped = stopped_.contains(site)};
    for (Duration at = time.from; at < time.to; at += kFrameTime) {
      const auto is_away = [&](const Machine& one) {
        return one.role != Role::kSource || one.troubles.holds(at, kNotice);
      };
      if (silence_.holds(at) && !off_air_.holds(at) && std::ranges::all_of(machines_, is_away))
        ++count.unseen;
    }
    for (const Made& frame : frames_) {
      const Duration at = frame.at - kZero;
      if (!time.holds(at)) continue;
      const bool is_got = decoded_.at(site).contains(frame.digest);
      const bool is_owed =
          !off_air_.holds(at, kNotice) && !(site == "rome" && withdrawn_.holds(at, kNotice));
      ++(is_got ? count.got : count.lacks);
      if (is_owed) ++(is_got ? count.got_owed : count.lacks_owed);
    }
    return count;
  }

  /// What became of the frame of one moment at one site.
  struct Fate {
    UtcTime capture;
    bool is_made = false;
    bool is_got = false;
    /// The site's right lasted until it had been played.
    bool has_right = false;
    bool is_on_air = false;
    /// No source could see whether it was made.
    bool is_unseen = false;
  };

  [[nodiscard]] std::vector<Fate> fates(const std::string& site) const {
    std::vector<Fate> fates;
    for (Duration at = kFrameTime / 2; at < kEnd; at += kFrameTime) {
      const auto frame = std::ranges::lower_bound(frames_, kZero + at, {}, &Made::at);
      const bool is_made = frame->at == kZero + at;
      const auto is_away = [at](const Machine& one) {
        return one.role != Role::kSource || one.troubles.holds(at, kNotice);
      };
      fates.push_back({date_at(at), is_made, is_made && decoded_.at(site).contains(frame->digest),
                       site != "rome" || !withdrawn_.meets({at, at + kUntilPlayed}),
                       !off_air_.holds(at), std::ranges::all_of(machines_, is_away)});
    }
    return fates;
  }

 private:
  /// The latency, and the time by which an edge lets go of a feed before its right ends.
  static constexpr Duration kUntilPlayed = 1200ms + 150ms;
  /// The nodes have found each other by then.
  static constexpr Duration kWarmUp = 15s;
  static constexpr LocalTime kZero{1000s + kWarmUp};
  static constexpr Duration kLastTrouble = 90s;
  static constexpr Duration kLongestTrouble = 30s;
  static constexpr Duration kEnd = 135s;
  /// For the last entries to reach every source.
  static constexpr Duration kAftermath = 30s;
  /// A control acts on frames that were captured a latency before it, and takes a moment to spread.
  static constexpr Duration kNotice = 2200ms;

  struct Made {
    LocalTime at;
    Bytes bytes;
    Digest digest;
  };

  static UtcTime date_at(Duration at) { return test::kTestDate + (kZero + at).time_since_epoch(); }
  [[nodiscard]] size_t frames_made() const {
    return std::ranges::upper_bound(frames_, network_.now, {}, &Made::at) - frames_.begin();
  }

  Spell draw_spell(std::string_view what, Duration shortest, Duration not_before = {}) {
    const Duration from = std::max(not_before, between(0s, kLastTrouble));
    return tell(what, {from, from + between(shortest, kLongestTrouble)});
  }

  Duration between(Duration least, Duration most) {
    return least + (most - least) / 1000 * static_cast<int>(random_.below(1000));
  }

  Spell tell(std::string_view what, const Spell& spell) {
    story_ += fmt::format("{} {:.1f}-{:.1f}; ", what, to_seconds(spell.from), to_seconds(spell.to));
    ++event_count_;
    return spell;
  }

  /// Off air is a time between two matches of the plan. A slate may run through it.
  void plan_break() {
    const auto kind = random_.below(3);
    const Spell spell = draw_spell(std::array{"dropout", "break", "slate"}.at(kind), 4s);
    if (kind != 2) silence_ = {spell};
    if (kind != 0) off_air_ = {spell};
    encoder_restarts_ = random_.chance(0.5);
    if (kind != 2 && encoder_restarts_) story_ += "the encoder restarts; ";
  }

  void plan_withdrawal() {
    withdrawn_ = {draw_spell("no right", 5s)};
    if (random_.chance(0.5)) return;
    withdrawn_.back().to = kEnd + 2 * kAftermath;
    story_ += "it stays withdrawn; ";
  }

  void plan_fault() {
    // Many faults are at the sources, since those keep the record.
    Machine& one = machines_[random_.below(random_.chance(0.4) ? 2 : machines_.size())];
    const Duration free_at = one.troubles.empty() ? 0s : one.troubles.back().to + 2s;
    if (free_at > kLastTrouble) return;
    const auto kind = random_.below(4);
    add_fault(one, kind, draw_spell(fault_name(one, kind), 1s, free_at));
  }

  void plan_absence() {
    const Spell first = tell("break", {20s, 20s + between(15s, 25s)});
    const Duration until = first.to + between(15s, 25s);
    const Spell second = tell("break", {until, until + between(15s, 25s)});
    silence_ = off_air_ = {first, second};
    encoder_restarts_ = random_.chance(0.5);
    if (encoder_restarts_) story_ += "the encoder restarts; ";
    // Rome has the right to the second match alone, or to the others.
    const Duration lead = Rights::Match::kLead;
    if (random_.chance(0.5)) {
      withdrawn_ = {tell("no right", {first.from + 2s, second.to - lead})};
    } else {
      withdrawn_ = {tell("no right", {-2 * kWarmUp, first.to - lead}),
                    tell("no right", {second.from + 2s, kEnd + 2 * kAftermath})};
    }
    const Spell away{between(10s, first.to + 5s), between(second.from - 5s, second.to + 10s)};
    for (Machine& one : machines_) {
      if (one.role != Role::kSource) continue;
      const auto kind = random_.below(3);
      add_fault(one, kind, tell(fault_name(one, kind), away));
    }
  }

  void send_sources_away(size_t kinds) {
    for (Machine& one : machines_) {
      if (one.role != Role::kSource) continue;
      const auto kind = random_.below(kinds);
      add_fault(one, kind, tell(fault_name(one, kind), absence_));
    }
  }

  void plan_lumps() {
    longest_lump_ = between(100ms, 380ms);
    absence_ = draw_spell("lumps", 5s, 10s);
    if (random_.chance(0.5)) {
      off_air_ = {tell("it waits", {-2 * kWarmUp, between(15s, 60s)})};
      if (random_.chance(0.5)) silence_ = {tell("no input", {-2 * kWarmUp, off_air_[0].to - 8s})};
      has_only_match_rights_ = true;
    }
    send_sources_away(3);
  }

  void plan_changes() {
    absence_ = {between(20s, 30s), between(80s, 100s)};
    const Duration kick_off = between(5s, 60s);
    Plan plan{-kWarmUp, {"oslo", "rome"}, "final", {kick_off, kick_off + between(30s, 60s)}};
    tell("final", plan.match);
    plans_ = {plan};
    for (plan.from = absence_.from + between(4s, 20s); plan.from < absence_.to - 6s;
         plan.from += between(4s, 20s)) {
      change(plan);
      tell(fmt::format("at {:.1f} {} have {}", to_seconds(plan.from), fmt::join(plan.holders, "+"),
                       plan.name),
           plan.match);
      plans_.push_back(plan);
      agenda_.emplace(plan.from, [this, plan] {
        file(*std::ranges::find(machines_, "north", &Machine::name), rights_of(plan));
      });
    }
    send_sources_away(4);
    for (Machine& one : machines_) {
      if (one.role == Role::kEdge && random_.chance(0.5))
        add_fault(one, 0, tell(fault_name(one, 0), {absence_.from + 1s, absence_.to}));
    }
  }

  void change(Plan& plan) {
    const auto kind = plan.from < plan.match.to - 2s ? random_.below(5) : random_.below(3);
    if (kind <= 1) {
      const std::string site = kind == 0 ? "lima" : "rome";
      if (std::erase(plan.holders, site) == 0) plan.holders.push_back(site);
    } else if (kind == 2) {
      const Duration kick_off = plan.from + between(6s, 30s);
      plan.match = {kick_off, kick_off + between(10s, 40s)};
    } else if (kind == 3) {
      plan.match.to = std::max(plan.from, plan.match.from) + between(3s, 40s);
    } else {
      plan.name += "-anew";
    }
  }

  [[nodiscard]] Rights rights_of(const Plan& plan) const {
    Rights all = rights();
    all.grants = {{"cup", plan.holders}};
    all.matches = {{plan.name, {"cup"}, {date_at(plan.match.from), date_at(plan.match.to)}}};
    return all;
  }

  void file(Machine& server, const Rights& rights) {
    filed_ = RightsFile::sign(rights, test::test_authority(), date(), filed_.as_previous());
    server.program->host().control().file(network_.now, filed_);
  }

  static std::string fault_name(const Machine& one, size_t kind) {
    return fmt::format("{} {}", one.name,
                       std::array{"killed", "stopped", "frozen", "cut off"}.at(kind));
  }

  void add_fault(Machine& one, size_t kind, const Spell& spell) {
    one.troubles.push_back(spell);
    if (kind <= 1) (kind == 0 ? killed_ : stopped_).insert(one.site);
    for (const bool begins : {true, false}) {
      agenda_.emplace(begins ? spell.from : spell.to, [&one, kind, begins] {
        if (kind == 2) one.is_frozen = begins;
        if (kind == 3) one.is_cut_off = begins;
        if (kind == 1 && begins) one.program->close_record();
        if (kind <= 1) begins ? one.program.reset() : one.start();
      });
    }
  }

  void make_frames() {
    ts::TestStreamShape shape{.frame_ticks = ts::kTicksPerSecond / 25,
                              .picture_bytes = 600,
                              .keyframe_bytes = 2000,
                              .keyframe_every = 25};
    std::optional<ts::TestStream> encoder(shape);
    Duration lump_leaves = -kWarmUp;
    for (Duration at = 1s - kWarmUp; at < kEnd + kAftermath; at += kFrameTime) {
      if (silence_.holds(at) && encoder_restarts_) {
        if (!silence_.holds(at - kFrameTime)) ++shape.seed;
        encoder.emplace(shape);
      } else if (silence_.holds(at)) {
        encoder->drop_frame();
      } else {
        Bytes bytes = encoder->next_frame();
        const Digest digest = digest_of(bytes);
        if (longest_lump_ > 0s && at > lump_leaves) lump_leaves = at + between(0s, longest_lump_);
        frames_.push_back(
            {kZero + std::max(at, lump_leaves) + kFrameTime / 2, std::move(bytes), digest});
      }
    }
  }

  [[nodiscard]] Rights rights() const {
    Rights rights{.sites = {{"oslo", {"oslo-a", "oslo-b"}}},
                  .grants = {{"cup", {"lima", "oslo"}}},
                  .feeds = {"cup"}};
    for (const Machine& one : machines_)
      rights.hosts.push_back({one.name, one.role, "region", one.site, {"cup"}});
    const auto around = [](const Spells& spells) {
      std::vector<Period> periods(1);
      for (const Spell& spell : spells) {
        periods.back().until = date_at(spell.from);
        periods.push_back({.from = date_at(spell.to)});
      }
      return periods;
    };
    for (const Period& period : around(withdrawn_))
      rights.grants.push_back({"cup", {"rome"}, period});
    for (const Period& period : around(off_air_)) {
      if (!off_air_.empty())
        rights.matches.push_back({fmt::format("match-{}", rights.matches.size()), {"cup"}, period});
    }
    if (has_only_match_rights_) {
      rights.grants.clear();
      rights.matches.erase(rights.matches.begin());
      rights.match_grants = {{rights.matches.front().name, {kSites.begin(), kSites.end()}}};
    }
    return rights;
  }

  void look(Duration at) {
    for (const Machine& one : machines_) {
      if (one.role != Role::kSource || !one.program || one.is_frozen || one.is_cut_off) continue;
      // It has yet to find the others, and says that it is starting.
      if (network_.now < one.started_at + 3s) continue;
      const Node& node = *one.program->host().feed();
      Snapshot snapshot;
      snapshot.own = one.program->telemetry(node).status();
      snapshot.cluster = one.program->cluster(node);
      looks_.push_back({at, one.name, assess(snapshot)});
    }
  }

  void run() {
    for (Machine& one : machines_) one.start();

    file(machines_.front(), plans_.empty() ? rights() : rights_of(plans_.front()));
    for (Duration at = 0s; at < kEnd + kAftermath; at += 1s)
      agenda_.emplace(at, [this, at] { look(at); });
    for (const auto& [at, act] : agenda_) {
      network_.run_for(kZero + at - network_.now);
      act();
    }
    network_.run_for(kZero + kEnd + kAftermath - network_.now);
  }

  test::TestNetwork network_;
  Random random_;
  std::vector<Made> frames_;
  std::map<std::string, std::set<Digest>> decoded_;
  std::deque<Machine> machines_;
  std::multimap<Duration, std::function<void()>> agenda_;
  std::set<std::string> killed_;
  std::set<std::string> stopped_;
  Spells silence_;
  Spells off_air_;
  Spells withdrawn_;
  bool encoder_restarts_ = false;
  Duration longest_lump_{};
  bool has_only_match_rights_ = false;
  Spell absence_;
  std::vector<Plan> plans_;
  RightsFile filed_;
  std::vector<Look> looks_;
  std::string story_;
  int event_count_ = 0;
};

}  // namespace lockstep::lab
