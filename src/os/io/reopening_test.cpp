// What happens to inputs and outputs when they are replaced, opened again, or left by their peers.

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "core/input/rtp.h"
#include "os/io/test_tools.h"
#include "os/io/worker.h"
#include "os/net/test_disk.h"

namespace lockstep::io {
namespace {

using ts::joined;

std::vector<Bytes> some_frames(size_t count, std::uint64_t seed = 1) {
  return ts::TestStream({.picture_bytes = 2000, .keyframe_bytes = 8000, .seed = seed})
      .frames(count);
}

TEST(Reload, AnotherOffsetRepeatsNoFrameAndRtpCountsOn) {
  TestSocket decoder;
  const std::string url = "rtp://" + decoder.address() + "?pkt_size=940&offset=";
  TestOutputs test({url + "-200ms"});
  const std::vector<Bytes> bytes = some_frames(20);
  std::vector<FramePtr> frames(bytes.size());
  std::ranges::transform(bytes, frames.begin(),
                         [&](const Bytes& one) { return test.next_frame(one, 20ms); });
  const LocalTime start = local_now() + 1min;
  const auto release = [&](size_t from, size_t to, Duration shift) {
    for (size_t i = from; i < to; ++i) {
      test.outputs.write({frames[i], start + (i * 20ms) + shift, shift});
    }
  };
  release(0, 12, -200ms);
  test.set({url + "-50ms"});
  release(5, 20, -50ms);

  Bytes payloads;
  ASSERT_TRUE(eventually([&] {
    payloads.clear();
    for (const Bytes& datagram : decoder.received()) {
      payloads.insert(payloads.end(), datagram.begin() + sizeof(RtpHeader), datagram.end());
    }
    return text_of(payloads).ends_with(text_of(bytes.back()));
  }));
  EXPECT_TRUE(payloads == joined(bytes));
  std::uint16_t sequence = parse_rtp(decoder.received().front()).value().sequence;
  for (const Bytes& datagram : decoder.received()) {
    ASSERT_EQ(parse_rtp(datagram).value().sequence, sequence++);
  }
}

std::vector<ReceiverNote> stored_notes(const TestOutputs& test) {
  return receiver_notes_in(to_stored(test.outputs.notes()));
}

TEST(Restart, ALaterOffsetRepeatsNoFrameHoweverOftenTheEdgeStarts) {
  TestSocket decoder;
  const std::string url = "udp://" + decoder.address();
  const std::vector<Bytes> bytes = some_frames(3);
  const LocalTime now = local_now();
  TestOutputs first({url + "?offset=-5s"});
  const FramePtr given = first.next_frame(bytes[0], 20ms);
  first.outputs.write({given, now, -5s, /*is_late=*/true});

  TestOutputs idle({url});
  idle.outputs.recall(stored_notes(first));
  TestOutputs test({url});
  test.outputs.recall(stored_notes(idle));
  test.outputs.write({given, now + 5s});
  test.outputs.write({first.next_frame(bytes[1], 20ms), local_now() + 5001ms});
  ASSERT_TRUE(eventually([&] { return joined(decoder.received()).size() >= bytes[1].size(); }));
  EXPECT_TRUE(joined(decoder.received()) == bytes[1]);
  EXPECT_EQ(stored_notes(test).at(0).url.shift(), 0s);
}

TEST(Restart, RtpGoesForwardWhateverItsSizeWasAndIs) {
  using Sizes = std::pair<std::string, std::string>;
  for (const auto& [before, after] : {Sizes{"376", "376"}, {"376", "1316"}, {"1316", "1316"}}) {
    TestSocket decoder;
    const std::string url = "rtp://" + decoder.address() + "?pkt_size=";
    // The way to the feed's count takes three jumps, with a rest of 200 ms before each.
    const std::vector<Bytes> bytes = some_frames(38);
    TestOutputs first({url + before});
    size_t datagrams = 0;
    const auto play = [&](TestOutputs& test, size_t from, size_t to, const std::string& size) {
      for (size_t index = from; index < to; ++index) {
        test.outputs.write({first.next_frame(bytes[index], 20ms), local_now() + 1min});
        datagrams += (bytes[index].size() + std::stoul(size) - 1) / std::stoul(size);
      }
      ASSERT_TRUE(eventually([&] { return decoder.received().size() == datagrams; }));
    };
    play(first, 0, 2, before);
    const std::vector<ReceiverNote> notes = stored_notes(first);
    play(first, 2, 6, before);
    TestOutputs second({url + after});
    second.outputs.recall(notes);
    play(second, 6, bytes.size(), after);

    std::uint16_t last = parse_rtp(decoder.received().front()).value().sequence - 1;
    for (const Bytes& datagram : decoder.received()) {
      const std::uint16_t sequence = parse_rtp(datagram).value().sequence;
      const auto step = static_cast<std::int16_t>(sequence - std::exchange(last, sequence));
      ASSERT_TRUE(before == "1316" ? step == 1 : step > 0) << before << " " << after << " " << step;
    }
    if (after == "1316") {
      EXPECT_EQ(last + 1, first.next_frame({}, 20ms)->first_datagram);
    }
  }
}

TEST(Restart, ANoteIsRenewedBeforeTheCountCanPassItsLeapAndHoldsNoSecret) {
  const StreamUrl url = parse_output_url("srt://host:1?passphrase=a-long-secret").value();
  const ReceiverNote note{.url = url, .sequence = 65'000};
  EXPECT_TRUE(note.stands_for({.url = url, .sequence = 100}));
  EXPECT_FALSE(note.stands_for({.url = url, .sequence = 10'000}));
  const Bytes stored = to_stored(std::vector{note, note});
  EXPECT_THAT(std::string(text_of(stored)), testing::Not(testing::HasSubstr("secret")));
  EXPECT_EQ(receiver_notes_in(ByteView(stored).first(stored.size() - 1)).size(), 1);
}

std::vector<std::string> names_of(const TestOutputs& test) {
  std::vector<std::string> names;
  for (const OutputStatus& output : test.outputs.status()) names.push_back(output.name);
  return names;
}

TEST(Restart, OutputsThatAreSpelledAlikeKeepTheirNames) {
  using testing::ElementsAre;
  const std::string first = "rist://127.0.0.1:" + std::to_string(free_pair());
  const std::string second = first + " #2";
  const std::string main = first + "?cname=main-secret";
  const std::string backup = first + "?cname=backup-secret";
  TestOutputs test({main});
  const auto after_restart = [&](const std::vector<std::string>& urls) {
    const Bytes stored = to_stored({ReceiverNote{.sequence = 7}}, test.outputs.names());
    EXPECT_THAT(std::string(text_of(stored)), testing::Not(testing::HasSubstr("secret")));
    EXPECT_EQ(receiver_notes_in(stored).at(0).sequence, 7);
    TestOutputs again(urls);
    again.outputs.recall_names(output_names_in(stored));
    return names_of(again);
  };
  EXPECT_THAT(after_restart({backup, main}), ElementsAre(second, first));
  test.set({backup, main});
  EXPECT_THAT(after_restart({backup, main}), ElementsAre(second, first));
  EXPECT_THAT(after_restart({main, backup}), ElementsAre(first, second));
  EXPECT_THAT(after_restart({backup}), ElementsAre(second));
  test.set({backup + "&ttl=9"});
  EXPECT_THAT(names_of(test), ElementsAre(second));
  test.set({backup + "&ttl=8", backup + "&ttl=9"});
  EXPECT_THAT(after_restart({backup + "&ttl=8", backup + "&ttl=9"}), ElementsAre(first, second));
}

TEST(Reload, ARistReceiverKeepsItsFlow) {
  TestSocket decoder(Address::v4(INADDR_LOOPBACK, free_pair()));
  const std::string url = "rist://" + decoder.address() + "?profile=simple&bandwidth=";
  TestOutputs test({url + "50000"});
  const Bytes frame = some_frames(1)[0];
  const size_t datagrams = datagrams_for(frame.size());
  test.play({frame});
  ASSERT_TRUE(eventually([&] { return decoder.received().size() == datagrams; }));
  test.set({url + "60000"});
  test.play({frame});
  ASSERT_TRUE(eventually([&] { return decoder.received().size() == 2 * datagrams; }));
  const RtpPacket first = parse_rtp(decoder.received().front()).value();
  const RtpPacket last = parse_rtp(decoder.received().back()).value();
  EXPECT_EQ(last.source, first.source);
  EXPECT_EQ(last.sequence - first.sequence + 1, 2 * datagrams);
}

TEST(Reload, AnEarlierOffsetLogsWhatItLeapsOver) {
  const std::string url = "udp://127.0.0.1:" + free_port();
  TestOutputs test({url + "?offset=100ms"});
  const Bytes bytes = some_frames(1)[0];
  const LocalTime due = local_now() + 1min;
  test.outputs.write({test.next_frame(bytes, 20ms), due, 100ms});
  test.set({url});
  for (int skipped = 0; skipped < 5; ++skipped) test.next_frame(bytes, 20ms);
  test.outputs.write({test.next_frame(bytes, 20ms), due + 20ms});
  EXPECT_TRUE(test.logs("skipped frames 2 to 6"));
}

TEST(Reload, AWorkerBeginsOnlyWhenThoseThatItReplacesHaveEnded) {
  TestEvents events;
  std::atomic<bool> old_has_ended = false;
  std::atomic<int> saw_it_ended = -1;
  Worker old(Worker::Kind::kOutput, "old", events);
  Worker fresh(Worker::Kind::kOutput, "new", events);
  old.start([&] {
    old.sleep_until(kNever);
    sleep_until(local_now() + 50ms);
    old_has_ended = true;
  });
  fresh.start([&] { saw_it_ended = old_has_ended ? 1 : 0; }, {old.running()});
  old.request_stop();
  ASSERT_TRUE(eventually([&] { return fresh.finished(); }));
  EXPECT_EQ(saw_it_ended, 1);
}

TEST(Reload, AnSrtListenerNeverFindsItsPortTakenByItsFormerSelf) {
  const std::string rest = ":" + free_port() + "?passphrase=correct-horse-";
  TestOutputs test({});
  std::deque<TestInput> receivers;
  for (const char* host : {"127.0.0.1", "127.0.0.1", "", "", "127.0.0.1"}) {
    const size_t change = receivers.size() + 1;
    test.set({fmt::format("srt://{}{}{}&mode=listener&ttl={}", host, rest, change, change)});
    TestInput& receiver = receivers.emplace_back(fmt::format("srt://127.0.0.1{}{}", rest, change));
    ASSERT_TRUE(receiver.logs("connected to"));
  }
  EXPECT_EQ(test.events.count("already in use"), 0);
}

TEST(Reload, AnSrtOutputHangsUpOnlyOnceItsReceiverHasPlayedWhatItWasSent) {
  const std::string url = "srt://127.0.0.1:" + free_port() + "?latency=1000";
  const TestInput receiver(url + "&mode=listener");
  TestOutputs test({url});
  ASSERT_TRUE(test.logs("sending to"));
  const LocalTime sent = local_now();
  test.play(some_frames(1));
  test.set({url + "&ttl=9"});
  ASSERT_TRUE(test.logs("sending to", 2));
  EXPECT_GT(local_now() - sent, 1s);
}

TEST(Reload, AnSrtOutputThatIsTakenAwayLetsItsReceiverPlayWhatItWasSent) {
  const std::string url = "srt://127.0.0.1:" + free_port() + "?latency=1000";
  const TestInput receiver(url + "&mode=listener");
  TestOutputs test({url});
  ASSERT_TRUE(test.logs("sending to"));
  const LocalTime sent = local_now();
  test.play(some_frames(1));
  test.set({});
  ASSERT_TRUE(eventually([&] { return test.outputs.take_deliveries().empty(); }));
  EXPECT_GT(local_now() - sent, 1s);
}

TEST(Reload, EachOutputGoesOnFromItsOwnFormerSelfAndNotFromANeighbour) {
  const std::uint16_t port = free_pair();
  const TestSocket named(Address::v4(INADDR_LOOPBACK, port));
  TestSocket on_time(Address::v4(INADDR_LOOPBACK + 1, port));
  const std::string early = fmt::format("rtp://localhost:{}?offset=-100ms&ttl=", port);
  const std::string own = "rtp://" + on_time.address() + "?pkt_size=752&ttl=";
  TestOutputs test({early + "1", own + "1"});
  const std::vector<Bytes> bytes = some_frames(10);
  std::vector<FramePtr> frames(bytes.size());
  std::ranges::transform(bytes, frames.begin(),
                         [&](const Bytes& one) { return test.next_frame(one, 20ms); });
  const LocalTime due = local_now() + 1min;
  for (const FramePtr& frame : frames) test.outputs.write({frame, due - 100ms, -100ms});
  size_t datagrams = 0;
  for (const FramePtr& frame : frames) {
    if (frame == frames[5]) {
      test.set({fmt::format("rtp://localhost:{}?localport={}", port, free_port()), early + "2",
                own + "2"});
    }
    test.outputs.write({frame, due});
    datagrams += (frame->bytes.size() + 751) / 752;
  }
  ASSERT_TRUE(eventually([&] { return on_time.received().size() == datagrams; }));
  std::uint16_t sequence = parse_rtp(on_time.received().front()).value().sequence;
  for (const Bytes& datagram : on_time.received()) {
    ASSERT_EQ(parse_rtp(datagram).value().sequence, sequence++);
  }
}

TEST(Reload, AnOutputThatGetsNoDescriptorSaysSoAndStartsOnceItCan) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "UBSan needs descriptors of its own to check an object's type";
#endif
  const StreamUrl url = parse_output_url("udp://127.0.0.1:" + free_port()).value();
  TestOutputs test({});
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{.rlim_cur = 0, .rlim_max = usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  EXPECT_NO_THROW(test.outputs.set({url}));
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(test.events.count("no more files"), 1);
  EXPECT_TRUE(eventually([&] { return test.outputs.status()[0].working; }));
}

TEST(Reload, ALegThatStaysIsNotClosed) {
  const std::string kept = "127.0.0.1:" + free_port();
  TestInput input("udp://127.0.0.1:" + free_port(), "udp://" + kept);
  ASSERT_TRUE(input.logs("input_open", 2));
  input.set("udp://" + kept);
  const Bytes stream = joined(some_frames(10));
  TestSocket().send(kept, stream);
  EXPECT_TRUE(input.receives(stream));
  EXPECT_EQ(input.events.count("input_open"), 2);
}

TEST(Pacing, AFrameWhoseLastPartLeavesLateIsLogged) {
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address() + "?pace=1"});
  ASSERT_TRUE(test.logs("output_open"));
  // A handler that sleeps holds the output's thread up as a freeze of the host would.
  struct sigaction stall{};
  stall.sa_handler = [](int) { poll(nullptr, 0, 300); };
  sigaction(SIGUSR1, &stall, nullptr);
  const Bytes bytes = ts::TestStream({.keyframe_bytes = 70'000}).next_frame();
  EXPECT_TRUE(eventually([&] {
    const size_t before = decoder.received().size();
    const OutputStatus was = test.outputs.status()[0];
    const auto is_over = [&] {
      const OutputStatus now = test.outputs.status()[0];
      return now.frames + now.dropped_frames > was.frames + was.dropped_frames;
    };
    test.outputs.write({test.next_frame(bytes, 200ms), local_now()});
    eventually([&] { return decoder.received().size() > before || is_over(); });
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      if (text_in(task.path() / "comm") != "output\n") continue;
      tgkill(getpid(), std::stoi(task.path().filename()), SIGUSR1);
    }
    return eventually(is_over) && test.events.count("stalled while a frame") > 0;
  }));
}

/// What a recording holds once an edge has started and added a frame.
Bytes after_restart(const std::string& path, const Bytes& added) {
  TestOutputs test({path});
  test.play({added});
  eventually([&] { return test.outputs.status()[0].frames == 1; });
  return bytes_in_file(path);
}

TEST(Recording, LosesOnlyAFrameThatWasCut) {
  const TestFolder folder;
  const std::vector<Bytes> frames = some_frames(4);
  const Bytes whole = joined({frames[0], frames[1]});
  for (const std::ptrdiff_t cut_at : {0, 189, 1000}) {
    const std::string path = folder / fmt::format("{}.ts", cut_at);
    save_file(path, joined({whole, {frames[2].begin(), frames[2].begin() + cut_at}}));
    EXPECT_TRUE(after_restart(path, frames[3]) == joined({whole, frames[3]})) << cut_at;
  }
}

TEST(Recording, FindsACutThatFallsOnTheGridOfPackets) {
  const TestFolder folder;
  const std::vector<Bytes> frames = ts::TestStream({.keyframe_bytes = 400'000}).frames(2);
  const Bytes& large = frames[0];
  const std::string path = folder / "match.ts";
  after_restart(path, frames[1]);
  if (getxattr(path.c_str(), "user.lockstep.last-write", nullptr, 0) < 0 && errno == ENOTSUP) {
    GTEST_SKIP() << "this disk keeps no notes on files";
  }
  after_restart(path, large);
  std::filesystem::resize_file(path, size_t{47} * 4096);
  EXPECT_TRUE(after_restart(path, frames[1]) == joined({frames[1], frames[1]}));
}

TEST(Recording, KeepsTheSoundSinceAPictureThatIsLongPast) {
  const TestFolder folder;
  const std::vector<Bytes> pictures = some_frames(2);
  const Bytes sound =
      joined(ts::TestStream({.video_pid = ts::kNullPid, .pcr_pid = ts::TestStream::kAudioPid})
                 .frames(600));
  const Bytes whole = joined({pictures[0], sound});
  const std::string path = folder / "radio.ts";
  save_file(path, joined({whole, {sound.begin(), sound.begin() + 100}}));
  EXPECT_TRUE(after_restart(path, pictures[1]) == joined({whole, pictures[1]}));
}

TEST(Recording, NeverShortensAFileOfAnotherKind) {
  const TestFolder folder;
  const Bytes notes(1000, 'x');
  const Bytes frame = some_frames(1)[0];
  save_file(folder / "notes", notes);
  EXPECT_TRUE(after_restart(folder / "notes", frame) == joined({notes, frame}));
}

TEST(Recording, UnderTwoNamesHoldsEachFrameOnce) {
  const TestFolder folder;
  std::filesystem::create_symlink("match.ts", folder / "link.ts");
  TestOutputs test({folder / "match.ts"});
  ASSERT_TRUE(test.logs("output_open"));
  test.set({folder / "match.ts", folder / "link.ts"});
  ASSERT_TRUE(test.logs("another output or node is writing"));
  const std::vector<Bytes> frames = some_frames(5);
  test.play({frames.begin(), frames.end() - 1});
  test.set({folder / "link.ts"});
  ASSERT_TRUE(test.logs("link.ts: recording"));
  test.play({frames.back()});
  EXPECT_TRUE(eventually([&] { return bytes_in_file(folder / "match.ts") == joined(frames); }));
}

TEST(Recording, GoesOnInANewFileWhenItsOwnIsTakenAway) {
  const TestFolder folder;
  const std::vector<Bytes> frames = some_frames(2);
  TestOutputs test({folder / "match.ts"});
  for (const Bytes& frame : frames) {
    test.play({frame});
    ASSERT_TRUE(eventually([&] { return bytes_in_file(folder / "match.ts") == frame; }));
    std::filesystem::remove(folder / "match.ts");
  }
  EXPECT_TRUE(test.logs("moved or deleted"));
}

TEST(Recording, OnADiskThatDoesNotAnswerIsNamedAndCountsAsFailing) {
  const TestFolder folder;
  HungDisk disk(folder / "share");
  if (!disk) GTEST_SKIP() << "needs root and FUSE";
  TestOutputs test({folder / "share/match.ts"});
  EXPECT_TRUE(eventually([&] {
    return !test.outputs.status()[0].working && test.events.count("disk does not answer") == 1;
  }));
  disk.release();
}

TEST(FileInput, SaysThatItsLoopedClipWasEmptiedAndPlaysItAgainOnceItIsBack) {
  const TestFolder folder;
  save_file(folder / "clip.ts", joined(some_frames(5)));
  TestInput input(folder / "clip.ts?loop=1");
  ASSERT_TRUE(input.logs("playing in a loop"));
  save_file(folder / "clip.ts", {});
  ASSERT_TRUE(input.logs("holds no MPEG-TS packets"));
  save_file(folder / "clip.ts", joined(some_frames(5)));
  EXPECT_TRUE(input.logs("playing in a loop", 2));
}

TEST(PipeInput, OneWithoutANameEndsWithItsWriter) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const FileDescriptor reading(ends[0]);
  FileDescriptor writing(ends[1]);
  TestInput input(fmt::format("/dev/fd/{}", reading.get()));
  ASSERT_TRUE(input.logs("input_open"));
  writing = {};
  EXPECT_TRUE(input.logs("come to its end"));
}

TEST(PipeInput, FindsOneThatIsMadeAgain) {
  const TestFolder folder;
  ASSERT_EQ(mkfifo((folder / "pipe").c_str(), S_IRUSR | S_IWUSR), 0);
  TestInput input(folder / "pipe");
  ASSERT_TRUE(input.logs("input_open"));
  std::filesystem::remove(folder / "pipe");
  ASSERT_EQ(mkfifo((folder / "pipe").c_str(), S_IRUSR | S_IWUSR), 0);
  const Bytes stream = joined(some_frames(10));
  save_file(folder / "clip.ts", stream);
  const Command encoder("cat " + folder / "clip.ts" + " > " + folder / "pipe");
  EXPECT_TRUE(input.receives(stream));
}

TEST(SrtInput, PlaysWhatItHoldsWhenItsSenderHangsUp) {
  for (const bool listens : {true, false}) {
    const std::string url = "srt://127.0.0.1:" + free_port() + "?latency=3000&linger=10&mode=";
    TestInput input(url + (listens ? "listener" : "caller"));
    const std::vector<Bytes> frames = some_frames(10);
    {
      TestOutputs sender({url + (listens ? "caller" : "listener")});
      ASSERT_TRUE(input.logs("connected to") && sender.logs("sending to"));
      sender.play(frames);
      ASSERT_TRUE(eventually([&] { return sender.outputs.status()[0].frames == frames.size(); }));
      sleep_until(local_now() + 1s);
    }
    EXPECT_TRUE(input.receives(joined(frames))) << listens;
  }
}

TEST(SrtInput, TellsTwoConnectionsFromOnePortApart) {
  const std::string url = "srt://127.0.0.1:" + free_port() + "?latency=500&";
  TestInput input(url + "mode=listener");
  const std::string calling = url + "localport=" + free_port();
  const std::array<std::vector<Bytes>, 2> lives{some_frames(10, 1), some_frames(10, 2)};
  std::optional<TestOutputs> first(std::in_place, std::vector{calling});
  ASSERT_TRUE(first->logs("sending to"));
  first->play(lives[0]);
  ASSERT_TRUE(input.receives(joined(lives[0])));
  // The first stays, as that of a killed encoder does for five seconds.
  TestOutputs second({calling});
  ASSERT_TRUE(second.logs("sending to"));
  second.play(lives[1]);
  EXPECT_TRUE(input.receives(joined({joined(lives[0]), joined(lives[1])})));
  EXPECT_EQ(input.having(&FrameTraits::discontinuity).size(), 1);
  first.reset();
  EXPECT_THAT(input.having(&FrameTraits::damaged), testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep::io
