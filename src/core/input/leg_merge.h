#pragma once

// Makes one stream of several legs from the encoder.
//
// Legs are lined up by content: when two have brought the same datagram with an anchor in it
// (ts::Anchors), their counts are tied together, until they differ under one number. From then on
// each datagram has one number whichever leg brings it, and the first copy goes on at once. That
// covers SMPTE 2022-7, RTP legs that number differently, SRT and RIST alike. A hole that one leg
// reports is held open for the others. Raw UDP reports none, so a second leg covers its outages but
// not its stray losses.
//
// A leg that matches no other, such as a second encoder's, is a fallback: it takes over when the
// others fall silent, and gives way when an earlier one in the list is back. A leg that is too far
// behind to fill holes never takes over with what has passed (trail.h). When the others die, it is
// lined up as it comes to where they ended.

#include <deque>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "core/input/chunk.h"
#include "core/input/trail.h"

namespace lockstep::io {

class LegMerge {
 public:
  static constexpr size_t kMostLegs = 4;
  /// Legs may be 150 ms apart. Each has waited for its own reordered packets before this.
  static constexpr Duration kPatience = 170ms;

  explicit LegMerge(size_t legs);

  /// Takes each leg's chunks in that leg's order.
  void add(LocalTime now, size_t index, Chunk chunk);
  /// The next chunk of the merged stream, if it is ready.
  std::optional<Chunk> take(LocalTime now);

  /// Whether what that leg brings does not match the merged stream.
  [[nodiscard]] bool is_fallback(LocalTime now, size_t leg) const;

 private:
  struct Datagram {
    /// In its leg's own count.
    std::int64_t count = 0;
    size_t hash = 0;
    /// Of its last anchor, if it has one.
    std::optional<Trail::Picture> picture;
    Chunk chunk;
  };
  struct Leg {
    std::int64_t count = 0;
    /// What turns its count into the common number, while it is lined up.
    std::optional<std::int64_t> offset;
    LocalTime heard = kLongAgo;
    /// Whether another leg was first with its last picture; nothing until it has brought one.
    std::optional<bool> trails;
    /// How long after the first it brought the last datagram that was not new.
    Duration lag{};
    /// Its last datagram is known to be where its count says.
    bool is_confirmed = false;
    /// What it has for a hole since then. A raw leg's count slips at each loss, so these wait until
    /// it is confirmed at the hole's other end too.
    std::vector<Datagram> fillers;
    /// What it has brought lately while it was not lined up, and the counts of its anchors by hash.
    std::deque<Datagram> waiting;
    std::unordered_map<size_t, std::int64_t> waiting_counts;
    LocalTime waiting_since{};
    /// The last of them that began a picture which had passed.
    LocalTime trailed_at = kLongAgo;
    /// Nothing lies between the first that waits and what the leg brought before, or its start.
    bool waits_whole = true;
  };
  struct FirstJoin {
    Join join;
    bool under_way;
    std::optional<LegChange> leg_change;
  };
  struct Known {
    size_t hash = 0;
    LocalTime since{};
  };

  /// Returns false if its number belongs to something else.
  bool place(LocalTime now, Leg& leg, Datagram& datagram);
  void hold(LocalTime now, const Leg& leg, std::int64_t number, Datagram datagram);
  void keep_waiting(LocalTime now, Leg& leg, Datagram datagram);
  static void forget_waiting(Leg& leg, LocalTime newest);
  /// The leg's datagram with that count has that number.
  void line_up(LocalTime now, Leg& leg, std::int64_t count, std::int64_t number);
  void line_up_others_at(LocalTime now, size_t hash, std::int64_t number);
  [[nodiscard]] bool may_lead(LocalTime now, size_t index) const;
  void choose_leader(LocalTime now);
  /// `resumes`: it goes on with its first new picture, and not with what it has brought last.
  void lead_with(LocalTime now, size_t index, bool resumes);
  [[nodiscard]] bool may_yet_fill(LocalTime now, std::int64_t before) const;
  void release_first();
  void forget(LocalTime now);

  std::vector<Leg> legs_;
  std::vector<PictureFinder> finders_;
  Trail trail_;
  /// The number that goes on next, and those after it that have come.
  std::int64_t next_ = 0;
  std::map<std::int64_t, Chunk> held_;
  /// While a new leader's first chunk is held: how that joins the stream before it.
  std::optional<FirstJoin> first_join_;
  std::deque<Chunk> ready_;
  LocalTime last_arrival_ = kLongAgo;
  /// What the recent numbers stand for, and the numbers of those with anchors.
  std::map<std::int64_t, Known> known_;
  std::unordered_map<size_t, std::int64_t> numbers_;
};

}  // namespace lockstep::io
