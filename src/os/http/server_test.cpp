#include "os/http/server.h"

#include <gmock/gmock.h>

#include <list>

#include "os/http/listener.h"
#include "os/http/loop.h"
#include "os/http/test_client.h"

namespace lockstep {
namespace {

using testing::HasSubstr;
using testing::Not;

/// Far more than a connection's buffers hold.
constexpr size_t kLarge = 8'000'000;

HttpResponse echo(const HttpRequest& request) {
  if (request.path == "/throw") throw std::runtime_error("on purpose");
  if (request.path == "/large") return {.body = std::string(kLarge, 'x')};
  const std::string text = request.parameter("text").value_or("none");
  return {
      .body = request.path + " " + text + " " + request.body + std::string(request.bearer_token()),
      .headers = {{"X-Text", text}}};
}

class HttpServerTest : public testing::Test {
 protected:
  HttpServer server{kAnyLoopbackPort, echo};
  TestClient client{server.address()};
};

TEST_F(HttpServerTest, AnswersRequestsOnOneConnection) {
  EXPECT_EQ(client.get("/a?other&text=x%20y+%zz%4").body, "/a x y %zz%4 ");
  const auto reply = client.get("/b", "AUTHORIZATION: bearer abc\r\n");
  EXPECT_EQ(reply.body, "/b none abc");
  EXPECT_THAT(reply.head, HasSubstr("Cache-Control: no-store\r\n"));
  EXPECT_EQ(client.get("/large").body.size(), kLarge);
}

TEST_F(HttpServerTest, TakesRequestsInPiecesAndSeveralAtOnce) {
  for (const char letter : std::string("POST /a HTTP/1.1\r\nContent-Length: 3\r\n\r\nab")) {
    client.send({&letter, 1});
    std::this_thread::sleep_for(1ms);
  }
  client.send("cHEAD /b HTTP/1.1\r\n\r\nGET /c HTTP/1.1\r\n\r\n");
  client.stop_sending();
  EXPECT_EQ(client.reply().body, "/a none abc");
  EXPECT_THAT(client.reply_head().head, HasSubstr("Content-Length: 8\r\n"));
  EXPECT_EQ(client.reply().body, "/c none ");
  EXPECT_EQ(client.read_to_end(), "");
}

TEST_F(HttpServerTest, ClosesAfterAnsweringHttp10) {
  client.send("GET /a HTTP/1.0\r\n\r\n");
  EXPECT_THAT(client.read_to_end(), testing::EndsWith("/a none "));
}

TEST_F(HttpServerTest, RefusesBadRequestsAndCarriesOn) {
  client.send("not a request\r\n\r\n");
  EXPECT_EQ(client.reply().status, 400);
  EXPECT_EQ(TestClient(server.address()).get("/" + std::string(20'000, 'a')).status, 413);
  EXPECT_EQ(TestClient(server.address()).get("/", "Content-Length: 999999\r\n").status, 413);
  EXPECT_EQ(TestClient(server.address()).get("/throw").status, 500);
  EXPECT_EQ(TestClient(server.address()).get("/").status, 200);
}

TEST_F(HttpServerTest, AValueCannotAddAHeader) {
  EXPECT_THAT(client.get("/?text=a%0d%0aInjected:%201").head, Not(HasSubstr("Injected")));
}

TEST_F(HttpServerTest, SurvivesAClientThatLeavesMidResponse) {
  TestClient(server.address()).ask("/large");
  EXPECT_EQ(client.get("/").status, 200);
}

TEST_F(HttpServerTest, NoCrowdOfIdleClientsKeepsAnotherOut) {
  raise_open_file_limit();
  std::list<TestClient> crowd;
  for (const char* words : {"", "GET / HT", "GET / HTTP/1.1\r\n\r\n"}) {
    for (int i = 0; i < 300; ++i) crowd.emplace_back(server.address()).send(words);
    EXPECT_EQ(TestClient(server.address()).get("/").status, 200) << words;
  }
  EXPECT_TRUE(crowd.front().read_to_end().empty());
}

TEST_F(HttpServerTest, ASecondServerCannotTakeTheSamePort) {
  EXPECT_THROW(HttpServer(server.address(), echo), std::system_error);
  EXPECT_THROW(listen_tcp(server.address(), 4), std::system_error);
}

/// More than a socket takes at once, and nowhere the same.
std::string make_pattern(const std::string& seed) {
  std::string text;
  while (text.size() < 5'000'000) text += seed + ":" + std::to_string(text.size());
  return text;
}

/// Each is made once, since that takes seconds under a sanitizer.
const std::string& pattern(const std::string& seed) {
  static const std::string one = make_pattern("1");
  static const std::string two = make_pattern("2");
  return seed == "1" ? one : two;
}

class HttpLoopTest : public testing::Test {
 protected:
  class Service final : public HttpService {
   public:
    std::atomic<bool> has_begun_slow_turn = false;

   private:
    void handle_request(HttpConnection& connection, const HttpRequest& request) override {
      if (!connection.take_seat()) return;
      if (request.path == "/slow") {
        has_begun_slow_turn = true;
        std::this_thread::sleep_for(4s);
      }
      if (request.path == "/lent") {
        const std::string body = pattern(*request.parameter("seed"));
        const std::string head = HttpResponse().head(body.size());
        return connection.reply({{PieceStore().add(bytes_of(head), bytes_of(body))}, head.size()});
      }
      connection.reply(ReadyResponse::of(echo(request)));
    }
  };

  Service service;
  ConnectionLimit limit{.seats = 3, .standing = 20};
  HttpLoop loop{std::move(listen_tcp(kAnyLoopbackPort, 1).front()),
                service,
                limit,
                {.request = 2s, .seat = 3s, .response = 5s}};
};

TEST_F(HttpLoopTest, TurnsAwayClientsOverTheLimitUntilOneLeaves) {
  std::list<TestClient> clients;
  for (int i = 0; i < 3; ++i) EXPECT_EQ(clients.emplace_back(loop.address()).get("/").status, 200);
  EXPECT_EQ(TestClient(loop.address()).get("/").status, 503);
  EXPECT_EQ(loop.tallies().refused.get(), 1);
  clients.pop_back();
  ASSERT_TRUE(eventually([&] { return limit.open == 2; }));
  EXPECT_EQ(TestClient(loop.address()).get("/").status, 200);
}

TEST_F(HttpLoopTest, IdleClientsTakeNoSeatAndCostNobodyTheirs) {
  TestClient seated(loop.address());
  EXPECT_EQ(seated.get("/").status, 200);
  std::list<TestClient> crowd;
  for (int i = 0; i < 200; ++i) crowd.emplace_back(loop.address());
  EXPECT_EQ(TestClient(loop.address()).get("/").status, 200);
  EXPECT_EQ(seated.get("/").status, 200);
  EXPECT_LE(limit.open, limit.seats + limit.standing);

  // A seat that is not used is free for another, but the connection stays.
  EXPECT_TRUE(eventually([&] { return limit.seated == 0; }));
  EXPECT_EQ(seated.get("/").status, 200);
}

TEST_F(HttpLoopTest, DropsClientsThatAreSilentOrNeverFinishAsking) {
  TestClient silent(loop.address());
  TestClient unfinished(loop.address());
  EXPECT_EQ(unfinished.get("/").status, 200);
  unfinished.send("GET / HT");
  EXPECT_EQ(silent.read_to_end(), "");
  EXPECT_EQ(unfinished.read_to_end(), "");
}

TEST_F(HttpLoopTest, ShedsAClientThatDoesNotRead) {
  TestClient stuck(loop.address());
  stuck.ask("/large");
  ASSERT_TRUE(eventually([&] { return loop.tallies().shed.get() == 1; }));
  EXPECT_LT(stuck.read_to_end().size(), kLarge);
}

TEST_F(HttpLoopTest, TurnsAwayNewClientsWhileItHasNoTimeToSpare) {
  ConnectionLimit wide{.seats = 1000};
  const HttpLoop crowded(std::move(listen_tcp(kAnyLoopbackPort, 1).front()), service, wide);
  std::list<TestClient> clients;
  while (clients.size() < 256)
    ASSERT_EQ(clients.emplace_back(crowded.address()).get("/").status, 200);
  TestClient& busy = clients.front();
  busy.ask("/slow");
  // The newcomer is waiting as that turn ends, so no delay of this thread gives the loop a rest.
  ASSERT_TRUE(eventually([&] { return service.has_begun_slow_turn.load(); }));
  EXPECT_EQ(TestClient(crowded.address()).get("/").status, 503);
  EXPECT_EQ(busy.reply().status, 200);
  EXPECT_TRUE(eventually([&] { return TestClient(crowded.address()).get("/").status == 200; }));
}

TEST_F(HttpLoopTest, LentBytesStayRightForSlowClientsAfterTheyAreFreed) {
  // One client waits for as long as the other reads, which has nothing to do with time limits.
  const HttpLoop patient(std::move(listen_tcp(kAnyLoopbackPort, 1).front()), service, limit,
                         {.request = 1h, .idle = 1h, .response = 1h});
  ASSERT_TRUE(pattern("1") != pattern("2"));
  TestClient one(patient.address());
  TestClient other(patient.address());
  one.ask("/lent?seed=1");
  other.ask("/lent?seed=2");
  for (int i = 0; i < 3; ++i) {
    one.ask("/lent?seed=1");
    EXPECT_TRUE(one.reply().body == pattern("1"));
  }
  EXPECT_TRUE(other.reply().body == pattern("2"));
}

}  // namespace
}  // namespace lockstep
