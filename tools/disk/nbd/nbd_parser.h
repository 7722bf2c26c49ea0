#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "disk/nbd/export_name.h"
#include "disk/nbd/request.h"

namespace tenure::disk {

// The server's side of fixed-newstyle NBD with simple replies, as bytes in and events out.
class NbdParser {
 public:
  struct NeedMore {};
  // The client is done, or speaks something else.
  struct HangUp {};
  // Handshake bytes to send. The last of them come with the export that the client chose.
  struct Reply {
    std::vector<uint8_t> bytes;
    std::optional<Export> chosen;
  };
  using Event = std::variant<NeedMore, HangUp, Reply, Request>;

  static constexpr uint32_t kMaxOptionBytes = 8192;

  static std::vector<uint8_t> greeting();
  static std::array<uint8_t, 16> reply_header(const Request& request);

  explicit NbdParser(uint64_t lock_space_bytes);
  NbdParser(const NbdParser&) = delete;
  NbdParser& operator=(const NbdParser&) = delete;

  // Where the client's next bytes belong. Never empty before a HangUp, which is the last event.
  std::span<uint8_t> wanted() const { return wanted_; }
  // Takes note that the first `bytes` of wanted() have been filled.
  Event filled(size_t bytes);

 private:
  using Step = Event (NbdParser::*)();

  Event expect(std::span<uint8_t> place, Step then);
  void expect_option();
  void expect_request();

  Event on_client_flags();
  Event on_option_header();
  Event on_option();
  Event on_export_name();
  Event on_info_or_go();
  Event on_request_header();
  Event on_request();

  Reply option_reply(uint32_t type, std::string_view payload = {}, Reply before = {}) const;
  uint64_t size_of(const Export& target) const;
  IoError check(const Request& request) const;

  uint64_t lock_space_bytes_;
  std::span<uint8_t> wanted_;
  Step then_ = nullptr;
  std::array<uint8_t, 28> header_{};
  bool pads_with_zeros_ = true;
  uint32_t option_ = 0;
  std::vector<uint8_t> option_data_;
  Export target_;
  Request request_;
};

}  // namespace tenure::disk
