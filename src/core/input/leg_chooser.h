#pragma once

// Makes one stream of an input's legs and senders. LegMerge mends the stream on air from the legs
// that bring the same datagrams. Any other way of going on, be it with another leg, a new sender or
// pictures that go back, is put to the ledger (ledger/join.h), and starts where a picture does.
//
// While the stream on air works, only a leg that is listed earlier takes over. It does so with the
// very next picture if it has the same stream, and otherwise at a keyframe. Each stream that has
// been on air has a ledger of its own, so a slate does not wipe out what the match has played.

#include <list>
#include <map>
#include <set>

#include "core/input/aired_pieces.h"
#include "core/input/leg_merge.h"
#include "core/ledger/join.h"

namespace lockstep::io {

class LegChooser {
 public:
  using StreamId = std::uint64_t;

  class Leg {
   public:
    explicit Leg(LegMerge::Lane& lane) : lane_(lane) {}

    /// Its place in the list. Nothing once a reload has dropped it.
    std::optional<size_t> rank;
    /// It plays a file in a loop, and so is no copy of what an encoder sends.
    bool is_slate = false;
    /// It replaces a leg whose buffer was longer by this much, or shorter, and was thrown away.
    Duration comes_sooner{};
    /// What the last program added to its arrivals. It holds for the first stream.
    std::optional<Duration> inherited_shift;

   private:
    friend class LegChooser;

    LegMerge::Lane& lane_;
    LegPictures pictures_;
    std::map<StreamId, Joint> joints_;
    /// What those say together, and the stream in which it was placed, if any.
    Joint joint_;
    std::optional<StreamId> home_;
    /// Its ledger or a stream's has changed since.
    bool is_joint_stale_ = true;
    bool is_closed_ = false;
    /// The picture at which its encoder may last have restarted.
    Ledger::Number run_began_ = 0;
    LocalTime heard_ = kLongAgo;
    LocalTime heard_since_ = kLongAgo;
    LocalTime trimmed_at_ = kLongAgo;
    /// When it last had a picture again, and after how long.
    LocalTime recurred_at_ = kLongAgo;
    Duration round_{};
    /// The last of its datagrams that went on air, and the last picture that the ledger has let by.
    std::optional<std::int64_t> last_count_;
    std::optional<Ledger::Number> cleared_;
  };

  /// A leg stays where it is until it is closed.
  Leg& open() { return legs_.emplace_back(merge_.open()); }
  /// What it holds for the stream still goes on air.
  void close(Leg& leg);
  /// This process has stood still from then until `now`, which is no leg's silence.
  void note_freeze(LocalTime began, LocalTime now);
  /// What the latency leaves for waits on this side of the source.
  void set_slack(Duration slack);

  void add(LocalTime now, Leg& leg, Chunk chunk);
  /// Hands over what is ready.
  void advance(LocalTime now, InputSink& sink);
  /// When something that is held falls due.
  [[nodiscard]] LocalTime next_wake() const { return merge_.next_wake(); }

  /// Null before the first bytes, and when that leg has been closed.
  [[nodiscard]] const Leg* on_air() const { return on_air_; }
  /// Whether it has been found in the stream on air.
  [[nodiscard]] bool is_placed(const Leg& leg) const;
  /// Nothing unless it has brought the stream on air.
  [[nodiscard]] std::optional<Duration> shift_of(const Leg& leg) const;
  /// Whether it has that stream, and in time to keep its times.
  [[nodiscard]] bool keeps_times(const Leg& leg) const;
  /// Whether it could keep the stream's times.
  [[nodiscard]] static bool is_timed(const Leg& leg) { return leg.lane_.time->is_timed(); }
  /// Whether what it brings is not the stream on air, and cannot be just ahead of it or behind.
  [[nodiscard]] bool is_fallback(const Leg& leg) const;

 private:
  struct Stream {
    Ledger ledger;
    bool is_slate = false;
    /// Of the leg that brought its last picture. The ledger keeps to the first muxer's stamps.
    ts::Ticks restamp = 0;
    /// The streams from which a leg of this one has been told apart.
    std::set<StreamId> strangers;
    /// Where its last picture came from, which will have more to say when that has ended.
    const Leg* leg = nullptr;
    Ledger::Number number_in_leg = 0;
  };
  /// How a new leader's first bytes join those before them.
  struct Handover {
    std::optional<InputSender> sender;
    size_t lost_bytes = 0;
  };

  struct Successor {
    Leg* leg;
    Datagram::Start start;
  };

  void forget_closed();
  const Joint& ask(Leg& leg);
  /// Measures the leg against the reference, or the others against it, at a picture that it begins.
  void measure(Leg& leg, const Ledger::Entry& picture);
  void trim(LocalTime now, Leg& leg);
  [[nodiscard]] static Duration silence_of(const Leg& leg);
  [[nodiscard]] std::vector<Leg*> by_rank();

  /// Finds a leg to go on with, when none that is tied works.
  void replace_silent(LocalTime now);
  [[nodiscard]] bool awaits_mender(LocalTime now, const Leg& leg);
  bool go_on_with_same_sender(Leg& leg);
  bool take_over_in_silence(LocalTime now, Leg& leg);
  [[nodiscard]] bool awaits_slower_leg(LocalTime now, Leg& leg);
  bool take_over_without_pictures(LocalTime now, Leg& leg);
  /// How many of its waiting datagrams lie before the first PES packet that has yet to go on air.
  /// Nothing if none of them has one that has.
  std::optional<size_t> count_aired(LocalTime now, const Leg& leg);
  /// An earlier leg in the list that takes over from `playing` before the next picture.
  std::optional<Successor> successor(LocalTime now, const Leg& playing);
  const Datagram::Start* start_beside_working(LocalTime now, Leg& leg, const Leg& playing);
  /// The leg's first start that waits, may go on air and came at `since` or later; or null.
  [[nodiscard]] static const Datagram::Start* first_start(const Leg& leg, LocalTime since,
                                                          bool keyframe);
  /// Without a `start` it begins with the first bytes that wait. What came before `not_before` is
  /// held until then.
  void lead_with(Leg& leg, std::optional<Datagram::Start> start, LocalTime not_before);
  /// The frames that a cut to that picture passes over, which no stamp can count.
  [[nodiscard]] size_t skipped_before(const Leg& leg, const Ledger::Entry& first) const;
  /// Whether the open picture may have taken in the tail of another.
  [[nodiscard]] bool may_have_spliced() const;
  [[nodiscard]] bool opens_with_aired(const Leg& leg, std::optional<std::int64_t> opening,
                                      std::uint64_t position, const Ledger::Entry& first);
  [[nodiscard]] Handover handover_to(Leg& leg, std::optional<Datagram::Start> start);

  /// Takes each datagram as it goes on air.
  void note_losses_before(Leg& leg, const Datagram& datagram);
  void pass_on(LocalTime now, Leg& leg, InputSink& sink);
  [[nodiscard]] bool has_passed(LocalTime now, Leg& leg, const Datagram::Start& start);
  void hand_over(LocalTime now, const Chunk& chunk, InputSink& sink);
  void admit(Leg& leg, Ledger::Number number, LocalTime time);
  static void complete_last(Stream& stream);

  LegMerge merge_;
  AiredPieces aired_;
  std::list<Leg> legs_;
  Duration slack_ = kForever;
  std::map<StreamId, Stream> streams_;
  /// The stream on air.
  StreamId stream_ = 0;
  StreamId last_stream_ = 0;
  Leg* on_air_ = nullptr;
  /// The position in that leg's bytes from which all have gone on air.
  std::uint64_t on_air_from_ = 0;
  std::optional<Handover> handover_;
  /// When the framer was last told of a new sender.
  LocalTime sender_since_ = kLongAgo;
  /// As the framer has been told.
  bool may_hide_loss_ = true;
  /// Until its first picture.
  bool has_new_leader_ = false;
  /// Since the last picture began on air.
  Ledger::Link link_ = Ledger::Link::kNewSender;
  /// How many bytes have gone on air, and how many had when the last picture began.
  std::uint64_t position_ = 0;
  std::uint64_t picture_position_ = 0;
  LocalTime picture_time_ = kLongAgo;
  /// When that picture went on air, and so when other legs were last asked to take over.
  LocalTime picture_passed_at_ = kLongAgo;
  /// How long it had been held for that time.
  Duration picture_held_{};
  /// When the leg on air was last heard, if it has been closed and no other has taken over.
  LocalTime closed_at_ = kNever;
  size_t largest_datagram_ = 0;
  /// Of the last bytes on air: their time, and when they were handed over.
  LocalTime last_time_ = kLongAgo;
  LocalTime handed_over_at_ = kLongAgo;
};

}  // namespace lockstep::io
