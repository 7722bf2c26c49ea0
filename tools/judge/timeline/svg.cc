#include "judge/timeline/svg.h"

#include <fmt/core.h>

#include "base/printable.h"

namespace tenure::judge::timeline {
namespace {

constexpr double kLetterWidth = 6.5;

// By the first byte of each character. Those of three bytes or more may be wide ones.
double width_at(char byte) {
  if ((byte & 0xc0) == 0x80) return 0;
  return (byte & 0xe0) == 0xe0 ? 2 * kLetterWidth : kLetterWidth;
}

std::string escaped(std::string_view words) {
  const std::string text = printable(words);
  std::string xml;
  for (size_t i = 0; i < text.size(); ++i) {
    const std::string_view three = std::string_view(text).substr(i, 3);
    if (three == "\xef\xbf\xbe" || three == "\xef\xbf\xbf") {  // XML has no way to write these two.
      xml += "\xef\xbf\xbd";
      i += 2;
    } else if (text[i] == '&' || text[i] == '<' || text[i] == '>') {
      xml += fmt::format("&#{};", static_cast<int>(text[i]));
    } else {
      xml += text[i];
    }
  }
  return xml;
}

}  // namespace

double Svg::width_of(std::string_view text) {
  double width = 0;
  for (const char byte : printable(text)) width += width_at(byte);
  return width;
}

std::string Svg::fitted(std::string_view text, double width) {
  if (width_of(text) <= width) return std::string(text);
  std::string kept;
  width -= kLetterWidth;
  for (const char byte : printable(text)) {
    width -= width_at(byte);
    if (width < 0) break;
    kept += byte;
  }
  return kept + "…";
}

void Svg::box(double x, double y, double width, double height, std::string_view fill,
              std::string_view tooltip) {
  body_ += fmt::format(R"(<rect x="{:.1f}" y="{:.0f}" width="{:.1f}" height="{:.0f}" fill="{}")", x,
                       y, width, height, fill);
  end("rect", tooltip);
}

void Svg::path(double x, double y, std::string_view data, std::string_view attributes,
               std::string_view tooltip) {
  body_ += fmt::format(R"(<path d="M{:.1f} {:.1f}{}" {})", x, y, data, attributes);
  end("path", tooltip);
}

void Svg::text(double x, double y, std::string_view words, std::string_view attributes) {
  if (words.empty()) return;
  body_ += fmt::format("<text x=\"{:.1f}\" y=\"{:.0f}\"{}{}>{}</text>\n", x, y + 4,
                       attributes.empty() ? "" : " ", attributes, escaped(words));
}

std::string Svg::document(double width, double height, std::string_view title) const {
  return fmt::format(
      "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{0:.0f}\" height=\"{1:.0f}\" "
      "viewBox=\"0 0 {0:.0f} {1:.0f}\" font-family=\"sans-serif\" font-size=\"11\" fill=\"#222\">\n"
      "<title>{2}</title>\n<rect width=\"100%\" height=\"100%\" fill=\"#fff\"/>\n{3}</svg>\n",
      width, height, escaped(title), body_);
}

void Svg::end(std::string_view element, std::string_view tooltip) {
  body_ += tooltip.empty() ? "/>\n"
                           : fmt::format("><title>{}</title></{}>\n", escaped(tooltip), element);
}

}  // namespace tenure::judge::timeline
