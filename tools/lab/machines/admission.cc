#include "lab/machines/admission.h"

#include <fcntl.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <thread>

#include "disk/medium/file.h"
#include "lab/os/clock.h"
#include "platform/small_files.h"

namespace tenure::lab {
namespace {

using asio::ip::tcp;

constexpr Duration kPatience = 60s;
constexpr size_t kMostAnswerBytes = 4096;

tcp::socket connect(asio::io_context& io, const Endpoint& hub) {
  for (const Duration deadline = now() + kPatience;; std::this_thread::sleep_for(100ms)) {
    tcp::socket socket(io);
    asio::error_code error;
    socket.connect(hub, error);
    if (!error) return socket;
    if (now() > deadline) throw std::system_error(error, "no hub answers at " + to_string(hub));
  }
}

// A byte at a time, because what follows is for another reader.
Message read_answer(tcp::socket& socket, const Endpoint& hub) {
  std::string line;
  asio::error_code error;
  for (char next = 0; !error && next != '\n' && line.size() < kMostAnswerBytes; line += next) {
    asio::read(socket, asio::buffer(&next, 1), error);
    if (line.empty() && next != '{') break;
  }
  Message answer = Message::parse(line, nullptr, false);
  if (!answer.contains("is")) throw std::runtime_error(to_string(hub) + " is not a lab's hub");
  return answer;
}

}  // namespace

Admission seek_admission(const Endpoint& hub, const std::string& fingerprint, const Share& share,
                         const OutFolder& folder) {
  const std::filesystem::path run_file = folder.path() / kClusterFolder / share.name();
  asio::io_context io;
  tcp::socket socket = connect(io, hub);
  const Message hello{{"is", "hello"},
                      {"workload", fingerprint},
                      {"share", to_message(share)},
                      {"run", first_line(run_file)}};
  asio::write(socket, asio::buffer(hello.dump() + '\n'));
  const Message answer = read_answer(socket, hub);
  if (answer["is"] != "welcome") throw std::runtime_error(answer.value("why", "refused"));

  if (answer.at("life") == 1) {
    folder.clear();
    const disk::File file(run_file, O_WRONLY | O_CREAT);
    file.append(answer.at("run").get<std::string>());
    file.sync();
  }
  const asio::ip::address own_address = socket.local_endpoint().address();
  return {without_delay(std::move(socket)), own_address, answer.at("life"), answer.at("address")};
}

}  // namespace tenure::lab
