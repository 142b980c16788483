#pragma once

// Cuts a feed down to one program, or to some languages. Only the PAT and the PMTs are rewritten.
// Any other packet passes unchanged if the tables in force at that packet choose it.
//
// Twins must give the same bytes whenever each started, and a frame that was missed may have
// changed the tables. So at a start and after any break, all is forgotten, and frames are withheld
// until the tables have come again. A keyframe's signed opening has those of the main program,
// which are believed from the frame's first packet on (journal/selection.md).

#include "core/base/event.h"
#include "core/base/frame.h"
#include "core/selection/chosen_tables.h"
#include "core/selection/table_pid.h"

namespace lockstep {

class Selector {
 public:
  /// What becomes of a packet that is not chosen.
  enum class Rest : std::uint8_t {
    kLeftOut,
    /// The frame keeps its size, and with it the RTP numbers and the pace that the source signed.
    kMadeNull,
  };

  /// A PAT may list programs that the stream does not carry. DVB and ATSC repeat the PMTs of the
  /// others within 500 ms.
  static constexpr Duration kLongestWaitForPmts = 600ms;

  /// Takes frames in order; any may be missing. Null if the frame is withheld, because the tables
  /// are not known or have no such program. The selection may change from one call to the next.
  FramePtr select(const Frame& frame, const TrackSelection& selection, Rest rest);
  /// What is chosen and absent, such as "the feed has no program 3". Empty if nothing is.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

  /// In an upgrade it passes to the next release, so it can only grow.
  static auto fields(auto& self) {
    return std::tie(self.last_, self.waits_until_, self.pat_, self.pmts_, self.table_pids_);
  }

 private:
  enum class Fate : std::uint8_t { kLeftOut, kClockOnly, kKept, kRewritten };

  struct LastFrame {
    Epoch epoch = 0;
    FrameNumber number = 0;
    std::uint64_t digest = 0;

    static auto fields(auto& self) { return std::tie(self.epoch, self.number, self.digest); }
  };
  struct Pmt {
    std::uint16_t program = 0;
    ts::Pid pid = 0;
    /// Empty until it has come.
    Bytes section;

    static auto fields(auto& self) { return std::tie(self.program, self.pid, self.section); }
  };

  [[nodiscard]] bool follows_last(const Frame& frame) const;
  void forget(FeedTime now);
  void read_opening(const Frame& frame);
  /// Returns false if an edge that began sooner may have made something else of it.
  bool pass(const ts::Packet& packet, FeedTime now, Rest rest, Bytes& out);
  /// Returns the sections that take the place of those that ended in the packet.
  Bytes read_tables(TablePid& carrier, const ts::Packet& packet);
  Bytes take_pat(const Bytes& section);
  Bytes take_pmt(ts::Pid pid, const Bytes& section);
  /// Works out the fates, and the trouble, from the tables and the selection.
  void plan();
  void note_trouble(const std::vector<std::string>& languages);
  [[nodiscard]] Bytes opening_for(ByteView opening);

  [[nodiscard]] bool is_chosen(const Pmt& pmt) const;
  [[nodiscard]] bool knows_chosen_tables() const;
  [[nodiscard]] TablePid& carrier_of(ts::Pid pid);

  std::optional<LastFrame> last_;
  /// Set from a start or a break until the tables are known.
  std::optional<FeedTime> waits_until_;
  /// By their numbers. One that has yet to come is empty.
  std::vector<Bytes> pat_;
  /// Of every program, so that a reload can choose another.
  std::vector<Pmt> pmts_;
  std::vector<TablePid> table_pids_;

  // These follow from the rest.
  TrackSelection selection_;
  struct Treatment {
    Fate fate = Fate::kLeftOut;
    bool has_tables = false;
  };
  /// By PID.
  std::vector<Treatment> treatments_;
  bool has_program_ = false;
  std::string trouble_;
};

/// For the log, when an output's Selector::trouble() has changed.
Event selection_event(const std::string& output, const std::string& trouble);

}  // namespace lockstep
