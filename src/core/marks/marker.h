#pragma once

// Gives each of a source's frames its RTP and HLS numbers, and keeps them equal to other sources'.
//
// Sources that see the same stream number it alike (numbering.h). One that starts late or loses
// input needs another's numbers, which it hears every 100 ms or so. It finds their frame among its
// own, and counts again from there. So a frame's numbers may change until it is committed.
//
// A count that may be short is never committed: the source first moves above whatever the other can
// have reached. Nothing else moves a count, so a follower in trouble never moves a sound leader's.

#include <deque>
#include <map>
#include <utility>

#include "core/marks/numbering.h"

namespace lockstep {

class Marker {
 public:
  /// Another source's frame, of whose bytes only the number matters.
  struct Counted {
    Counted(const Frame& frame, size_t its_bytes)
        : first{frame.first_datagram, frame.first_packet}, bytes(its_bytes), traits(frame.traits) {}
    // NOLINTNEXTLINE(google-explicit-constructor)
    Counted(const Frame& frame) : Counted(frame, frame.bytes.size()) {}

    Numbering::Counts first;
    size_t bytes;
    FrameTraits traits;
  };

  explicit Marker(bool is_standby = false) : is_standby_(is_standby) {}

  /// For each frame of the source's input, sent or not, in order, with all its other fields set.
  /// It `follows` a seam if it begins a stream that no other source has, such as a slate.
  /// `is_unchecked` if its input can hide a loss, and no other source is there to show one.
  void add(const Frame& frame, Break follows = Break::kNothing, bool is_unchecked = false);
  /// Nothing has shown that the frame just added has all the sound that another source's copy has.
  void doubt_sound() { recent_.back().sound_may_differ = true; }
  /// The frames from `first` on are about to go to edges, so their numbers may never come down.
  /// `is_alone` if no other source could have lent what the input has lately lost.
  void commit(FrameNumber first, double bits_per_second, bool is_alone = true);
  /// Whether the next frames to be committed follow a cut. They then share no number and no name
  /// with those that were heard of.
  void cut_in(bool is_cut = true) { is_cutting_in_ = is_cut; }
  /// At a takeover: edges may play `frame`, if there is one, before the next to be committed.
  void go_on_from(const std::optional<Counted>& frame);
  /// After that: the frame `number` is about to be signed again, and edges may play `theirs` for
  /// it.
  void sign_again(FrameNumber number, const Counted& theirs);

  /// Or: edges may play `theirs`, which our input never had, in the place of one of ours.
  void sign_instead_of(const Counted& theirs);

  // At the ends of a slate.
  /// The frames from `first` on have not gone to edges, and never will.
  void forget_from(FrameNumber first);
  /// The next frame's time stamps have nothing to do with the last one's.
  void forget_stamps();
  /// While we follow: the leader has counted other frames than ours, so its next numbers stand.
  void doubt_all();
  /// While we lead: our input will never bring the frames whose signed numbers were heard.
  void move_above_heard() { must_move_above_ = true; }
  /// While we lead: no edge plays what a follower counts from that capture time on.
  void ignore_followers_from(std::optional<FeedTime> capture);

  /// Sets the numbers of a frame that was added, and clears its opening unless a viewer may start
  /// there.
  void mark(Frame& frame, bool is_slate = false) const;
  /// The first frame whose numbers have changed since the last call.
  FrameNumber take_changed() { return std::exchange(changed_from_, UINT64_MAX); }

  /// For the beacon. Before the first frame, it passes on what was last heard.
  [[nodiscard]] Bytes news() const;
  /// The same for the last frame that was committed. Edges may have sent its numbers, which a
  /// source that has since stalled cannot tell by its newest.
  [[nodiscard]] Bytes last_word() const;
  /// From a beacon of any other epoch, which may be this source's own from before a restart.
  void hear(ByteView news, bool is_another_source);
  /// Another source may be following, and so have taken over our count long before it can say so.
  void note_follower();
  /// As hear(), while we lead. That epoch's source may have signed more after its beacon, and died.
  void hear_last_word(ByteView news, bool is_another_source);
  /// From this source's disk, if no running node knows better.
  void recall(ByteView news);

 private:
  struct Entry {
    FrameNumber number = 0;
    FrameFacts facts;
    Numbering numbers;
    /// Pictures may be missing just before it.
    bool follows_break = true;
    bool begins_group = false;
    /// It begins a stream that no other source has.
    bool goes_own_way = false;
    bool may_lack_tables = false;
    bool sound_may_differ = false;
    Marks::Skip skip = Marks::Skip::kNone;
  };

  struct Copy {
    Numbering::Counts first;
    Numbering::Counts end;
    bool is_complete = false;
  };

  [[nodiscard]] bool is_ignored(const Numbering& theirs) const;
  void follow_last(Entry& entry, bool is_unchecked);
  /// Counts again from `theirs` if it is for the entry's frame, or one that our input lost just
  /// before. Returns whether it is the former.
  bool count_from(const Numbering& theirs, size_t index);
  void carry_on(Numbering theirs, size_t index);
  void carry_back(const Numbering::Counts& before, size_t index);
  void forget_unmatched_until(const Numbering& matched, const Numbering& own);
  void commit_entry(size_t index, double bits_per_second, bool is_alone);
  [[nodiscard]] Numbering::Counts least_beside_copies(size_t index) const;
  [[nodiscard]] bool may_have_moved_unseen(size_t index, double bits_per_second) const;
  void move_above_others(size_t index, double bits_per_second, bool is_alone);
  /// Ours may have come from a source that began a timeline of its own.
  void keep_stamps_rising(size_t index);
  void take_over_from(const Numbering& theirs, size_t index, bool were_ours_played);
  [[nodiscard]] Numbering::Counts beyond(const Numbering::Counts& counts, Duration time,
                                         double bits_per_second) const;

  bool is_standby_;
  std::deque<Entry> recent_;
  FrameNumber changed_from_ = UINT64_MAX;
  /// Others' numbers for frames that our input has not had, or not yet.
  std::deque<Numbering> unmatched_;
  std::optional<Numbering> last_heard_;
  /// Of the last minute's news, that with the latest time stamp.
  std::optional<Numbering> furthest_heard_;
  std::optional<Numbering> last_committed_;
  Bytes last_news_;
  std::optional<FeedTime> ignored_from_;
  /// The fingerprint of the frame that hear_last_word() has told of.
  std::optional<std::uint32_t> last_word_;
  /// That has raised our count, which may still be below what edges have played.
  bool may_be_outrun_ = false;
  /// Another source has been heard since the last frame.
  bool has_news_ = false;
  /// How far its input was last ahead of ours. In a split its edges are that much further on.
  Duration others_lead_{};
  /// Where the last frame that edges may play has ended. Nothing lower is committed.
  Numbering::Counts least_counts_;
  /// The last source's copies of the frames that we have gone back for.
  std::map<FrameNumber, Copy> copies_;
  /// Where its frames end that ours replace with other pictures.
  std::optional<Numbering::Counts> replaced_until_;
  bool is_taking_over_ = false;
  /// The input has lost something since it last brought the tables.
  bool may_lack_tables_ = false;
  bool has_peer_ = false;
  /// Our count has moved by a margin, and no other source can have followed.
  bool is_apart_ = false;
  /// How many margins it has moved by since another source was last heard.
  int margins_unheard_ = 0;
  /// The sum of its latest cut and margins, and the capture time of the last of them.
  std::uint64_t jumped_ = 0;
  FeedTime jumped_at_{};
  bool is_cutting_in_ = false;
  bool must_move_above_ = false;
};

}  // namespace lockstep
