#pragma once

// Puts one leg of an input on air, together with those that LegMerge proves to be its copies.
// Nothing downstream knows of the others.
//
// The leg on air is left for two reasons only: neither it nor a loan has brought anything new for
// 300 ms, or a leg that is listed before it has worked for 2 s. Either is a cut. The sink is told
// to forget the old input, and the new leg starts at a keyframe that has not aired, with its own
// times.

#include <list>

#include "core/input/aired_pictures.h"
#include "core/input/leg_merge.h"

namespace lockstep::io {

class LegSelector {
 public:
  class Leg {
   public:
    Leg(LegMerge::Lane& lane, std::uint64_t number) : lane_(lane), pictures_(number) {}

    /// Its place in the list. Nothing once a reload has dropped it.
    std::optional<size_t> rank;
    /// It plays a file in a loop, so its pictures may air any number of times.
    bool is_slate = false;
    /// It is a pipe, so a new writer is no slower way of the last one's stream.
    bool has_one_writer = false;
    /// It was on air in the last program, which added so much to its arrivals.
    std::optional<Duration> inherited_shift;

    [[nodiscard]] Duration shift() const { return lane_.time.shift(); }

   private:
    friend class LegSelector;

    LegMerge::Lane& lane_;
    LegPictures pictures_;
    bool is_closed_ = false;
    /// It has taken the place of the leg on air, and has yet to bring anything.
    bool is_heir_ = false;
    LocalTime heard_ = kLongAgo;
    /// With no silence since.
    LocalTime heard_since_ = kLongAgo;
    /// Its pictures before this one may not go on air.
    std::uint64_t first_unrefused_ = 0;
    /// The picture at which it last went on air.
    std::optional<std::uint64_t> cleared_;
  };

  /// A leg stays where it is until it is closed.
  /// `replaces_closed`: it reads the same port as one that has just been closed.
  Leg& open(bool replaces_closed);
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

  /// Whether it has brought the last bytes on air, or a copy of them.
  [[nodiscard]] bool is_on_air(const Leg& leg) const;
  /// Whether it is no such leg, and its newest picture has aired.
  [[nodiscard]] bool is_behind(const Leg& leg) const;
  /// Whether it has had the time to be merged with the stream on air, and has not been.
  [[nodiscard]] bool is_fallback(const Leg& leg) const;
  /// The leg that has taken over by a cut since the last call, or null.
  const Leg* take_cut() { return std::exchange(cut_to_, nullptr); }

 private:
  struct Start {
    Leg* leg;
    const LegPicture* picture;
  };
  /// How the next bytes join those before them.
  struct Handover {
    std::optional<InputSender> sender;
    size_t lost_bytes = 0;
  };

  void forget_closed();
  [[nodiscard]] static Duration silence_of(const Leg& leg);
  [[nodiscard]] std::vector<Leg*> by_rank();

  /// Each of these finds a leg to go on with, when none that is merged works.
  void replace_silent(LocalTime now);
  void begin(LocalTime now);
  bool go_on_with_same_sender(Leg& leg);
  bool go_on_without_pictures(LocalTime now, Leg& leg);
  /// A leg that takes over though the one on air works.
  std::optional<Start> preferred(LocalTime now);
  /// The leg's first picture that waits and may go on air, or null.
  const LegPicture* first_start(LocalTime now, Leg& leg);
  /// Whether what has aired allows the stream to go on with that picture after a break.
  [[nodiscard]] bool may_air(const Leg& leg, const LegPicture& picture) const;

  /// Without a picture it starts with the first bytes that wait.
  void lead_with(Leg& leg, const LegPicture* picture);
  /// Drops what waits before the picture. Returns whether its sender's first bytes are kept.
  bool skip_to(Leg& leg, const LegPicture& picture);

  /// The leg goes on air, and is no slate. Returns how many frames are sure to be skipped.
  size_t place(const Leg& leg, const LegPicture* picture);

  void pass_on(LocalTime now, Leg& leg, InputSink& sink);
  void note_early_loss(const Leg& leg, const Datagram& datagram);
  [[nodiscard]] bool has_passed(const Leg& leg, const LegPicture& picture) const;
  void admit(const Leg& leg, const LegPicture& picture, LocalTime arrived);
  void complete_last();
  void hand_over(LocalTime now, const Chunk& chunk, InputSink& sink);

  LegMerge merge_;
  AiredPictures aired_;
  std::list<Leg> legs_;
  std::uint64_t opened_ = 0;
  Duration slack_ = kForever;
  std::optional<Handover> handover_;
  const Leg* cut_to_ = nullptr;
  /// Until then, a leg that is behind may be bringing what the last break has leapt over.
  LocalTime leap_ends_at_ = kLongAgo;

  /// The leg that the last break began with, the position in its bytes, and the time.
  const Leg* leader_ = nullptr;
  std::uint64_t led_from_ = 0;
  LocalTime led_since_ = kLongAgo;
  /// Where the last picture came from, which has more to say of it once it has ended.
  const Leg* open_leg_ = nullptr;
  std::uint64_t open_number_ = 0;
  LocalTime picture_time_ = kLongAgo;
  /// As the sink has last said.
  LocalTime borrowed_until_ = kLongAgo;
  bool shows_slate_ = false;
  /// When bytes last went on air, and their time.
  LocalTime handed_over_at_ = kLongAgo;
  LocalTime last_time_ = kLongAgo;
  size_t largest_datagram_ = 0;
  /// As the sink has been told.
  bool may_hide_loss_ = true;
};

}  // namespace lockstep::io
