#include "disk/control/control_client.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/test_folder.h"
#include "disk/server.h"

namespace tenure::disk {
namespace {

using testing::HasSubstr;

TEST(ControlClient, ReturnsTheDisksVerdict) {
  const TempFolder folder;
  const std::string path = folder / "control";
  EXPECT_THAT(send_command(path, Status{}).error(), HasSubstr("No such file"));

  asio::io_context io;
  const Server server(io,
                      {.file = folder / "disk",
                       .size = kSectorBytes,
                       .listen = {asio::ip::address_v4::loopback(), 0},
                       .control = path},
                      Faults({}));
  std::thread loop([&] { io.run(); });
  EXPECT_TRUE(send_command(path, Cut{"a", {1, 2}}));
  EXPECT_TRUE(send_command(path, Lift{"a"}));
  const auto again = send_command(path, Lift{"a"});
  EXPECT_EQ(again ? "" : again.error(), "no fault with that id stands");
  io.stop();
  loop.join();
}

}  // namespace
}  // namespace tenure::disk
