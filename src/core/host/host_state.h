#pragma once

// What a Host holds. host_messages.cpp takes what its peers say, host_turn.cpp drives its feeds,
// and host_feeds.cpp opens and closes them.

#include "core/enrol/registrar.h"
#include "core/fanout/uplinks.h"
#include "core/host/attendance.h"
#include "core/host/hellos.h"
#include "core/host/host.h"
#include "core/host/lent_clocks.h"
#include "core/host/memory.h"
#include "core/host/own_rights.h"
#include "core/host/processor_load.h"
#include "core/host/reception.h"
#include "core/host/saved_clocks.h"
#include "core/host/seats.h"
#include "core/host/shedding.h"
#include "core/host/source_date.h"
#include "core/host/twin_notes.h"
#include "core/node/feed_handover.h"
#include "core/pull/path_meter.h"
#include "core/remote/remote_desk.h"

namespace lockstep {

class Host::State final : LinkListener, EventSink {
 public:
  State(NodeSettings settings, const Credentials& credentials, const SecretSeed& seed,
        Platform& platform, LocalTime now);

 private:
  friend class Host;

  /// A site that is cut off for less than this finds its relay ready when it returns.
  static constexpr Duration kKeptUnwanted = 60s;

  /// What a feed asked for when it last advanced. Most turns concern few feeds, and asking all the
  /// others again would cost a host with many more than the work itself.
  struct Scheduled {
    OpenFeed* feed = nullptr;
    LocalTime wake = kLongAgo;
    Duration patience{};
  };

  void peer_up(LocalTime now, const Peer& peer) override;
  void peer_down(LocalTime now, NodeId peer) override;
  [[nodiscard]] std::vector<Bytes> notices_for(const Certificate& refused) const override {
    return control_.notices_for(refused);
  }
  void handle_notice(LocalTime now, ByteView notice) override {
    control_.handle_notice(now, notice);
  }
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message) override;
  void report(Event event) override;

  void handle_feed_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                           ByteView message);
  void handle_host_message(LocalTime now, LocalTime arrived, const Peer& from, ByteView message);
  void handle_ask_tag(LocalTime now, const Peer& from, FeedTag tag);
  void handle_introduction(LocalTime now, const Peer& from, const Introduction& introduction);
  void handle_hello(LocalTime now, const Peer& from, const Hello& hello);
  void handle_parcel(LocalTime now, const Peer& from, Parcel parcel);
  void handle_twin_note(LocalTime now, const Peer& from, ByteView message);

  bool may_answer(LocalTime now, const Peer& peer) {
    return answers_.try_emplace(peer.id, 10ms, 2 * kMaxFeeds).first->second.allow(now);
  }
  void tell_dates(LocalTime now, const Peer& edge);
  void hear_dates(LocalTime now, const std::vector<FeedDate>& dates);

  [[nodiscard]] OpenFeed::Shared shared();
  [[nodiscard]] OpenFeed* find(std::string_view name) const;
  [[nodiscard]] OpenFeed* foremost() const;
  /// The open feeds in the operator's order: those of `priority`, then as listed, then by name.
  [[nodiscard]] std::vector<OpenFeed*> ranked() const;
  [[nodiscard]] bool is_listed(const std::string& name) const;
  /// At a relay, opens the feed if it is not open and there is room.
  OpenFeed* find_or_open(LocalTime now, const std::string& name);
  void wake(LocalTime now, const std::string& name);
  OpenFeed& open(LocalTime now, const FeedSettings& settings);
  void close_if(LocalTime now, const std::function<bool(const OpenFeed&)>& is_done);

  void reschedule();
  void rank_uplinks();
  void advance(LocalTime now);
  void run_job(LocalTime now, OpenFeed& feed);
  void conclude_jobs(LocalTime now);
  void tick(LocalTime now);
  void review_air(LocalTime now, OpenFeed& feed);
  void review_shortlists(LocalTime now);
  void give_up_name_if_taken(LocalTime now);
  void take_name_back_if_free(LocalTime now);
  void drop_presumed_feed(LocalTime now);
  void share_rates(LocalTime now);
  void share_processor(LocalTime now, std::span<OpenFeed* const> feeds);
  void share_downlinks(LocalTime now, std::span<OpenFeed* const> feeds);
  ControlHooks hooks_for_control();
  [[nodiscard]] std::span<const Router::Server> known_servers() const;
  void obey_controls();
  [[nodiscard]] Policy policy_for(const std::string& feed) const;
  [[nodiscard]] Duration least_latency(const std::string& feed) const;
  /// The one that a listed feed runs at, unless that is its file's or too short.
  [[nodiscard]] std::optional<Duration> usable_latency(const std::string& feed) const;
  void overrule_unusable_latency(LocalTime now, const OpenFeed& feed);
  /// The addresses in its file, and those that it remembers.
  [[nodiscard]] std::vector<Address> contacts() const;
  /// Gives a feed what the host remembers.
  void remind(Node& node);
  /// Opens and closes an edge's feeds as its rights begin and end.
  void follow_rights(LocalTime now);
  [[nodiscard]] NodeStatus status(LocalTime now, std::string_view name) const;
  [[nodiscard]] Role role() const { return links_.credentials().certificate.role; }

  NodeSettings settings_;
  Platform& platform_;
  SecretSource secrets_;
  Links links_;
  Outbox outbox_{links_};
  PathMeters path_meters_;
  PeerFeeds peer_feeds_{links_};
  Control control_;
  Registrar registrar_;
  RemoteDesk remote_desk_;
  Reception reception_;
  Downlinks downlinks_{links_.lines().size()};
  Memory memory_;
  /// It outlives the feeds, which hold their seats by reference.
  Seats seats_{links_, peer_feeds_, control_, memory_, feeds_, std::bind_front(&State::wake, this)};
  OpenFeeds feeds_;
  std::vector<Scheduled> schedule_;
  /// The feeds that have a job in this turn.
  std::vector<OpenFeed*> due_;
  SavedClocks clocks_;
  Hellos hellos_;
  Attendance attendance_{links_};
  TwinNotes twin_notes_{links_};
  FeedDates dates_;
  SourceDate source_date_{platform_};
  ProcessorLoad processor_;
  Shedding shedding_;
  /// What is known so far of the present one.
  Shedding::Turn turn_;
  /// Running totals of datagrams.
  std::uint64_t read_before_turn_ = 0;
  std::uint64_t junk_before_turn_ = 0;
  Uplinks uplinks_{links_};
  bool has_children_ = false;
  /// The one that is being handled stays valid until the jobs have run.
  bool datagram_lasts_ = false;
  OwnRights own_rights_{links_, control_, dates_, platform_};
  LentClocks lent_clocks_;

  std::vector<FeedSettings> listed_;
  std::vector<std::string> priority_;
  unsigned feeds_opened_ = 0;
  bool draining_ = false;
  bool has_handed_over_ = false;
  /// By the process that this one took over from.
  std::uint32_t feeds_carried_before_ = 0;
  /// What that left for the feeds that are not open yet.
  std::map<std::string, FeedHandover> inherited_;
  LocalTime ticked_at_;
  LocalTime started_at_;
  /// With more hosts than a key has names, the last go on trying.
  RateLimit renamings_{3s, 2};
  LocalTime next_tick_;
  LocalTime next_sharing_;
  /// For each peer's questions.
  std::unordered_map<NodeId, RateLimit> answers_;
  std::vector<Parcel> parcels_;
  std::uint64_t stray_bytes_ = 0;
};

}  // namespace lockstep
