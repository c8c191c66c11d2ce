"""The currencies that a code or a symbol can mean."""

import unicodedata
from decimal import ROUND_HALF_UP, Decimal

Currencies = frozenset[str]

_CODES = (  # ISO 4217
    "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN BZD CAD "
    "CDF CHF CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ "
    "GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP "
    "LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB "
    "PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SVC SYP SZL "
    "THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD UYU UZS VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW "
    "ZWG"
)
CURRENCY_CODES = frozenset(_CODES.split())
_WHOLE_UNIT_CODES = "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX VND VUV XAF XOF XPF"
WHOLE_UNIT_CODES = frozenset(_WHOLE_UNIT_CODES.split())  # They have no minor unit.
_THREE_DECIMAL_CODES = frozenset({"BHD", "IQD", "JOD", "KWD", "LYD", "OMR", "TND"})
# fmt: off
_SYMBOL_CODES = {
    "$": "ARS AUD BBD BMD BND BRL BSD BZD CAD CLP COP CUP DOP FJD GYD HKD JMD KYD LRD MOP MXN NAD NIO NZD "
         "SBD SGD SRD TTD TWD USD UYU XCD",
    "US$": "USD", "CA$": "CAD", "A$": "AUD", "AU$": "AUD", "NZ$": "NZD", "HK$": "HKD", "MX$": "MXN",
    "R$": "BRL", "€": "EUR", "£": "GBP", "₹": "INR", "₽": "RUB", "₩": "KRW", "₺": "TRY", "₴": "UAH",
    "₪": "ILS", "₫": "VND", "฿": "THB", "₱": "PHP", "₦": "NGN", "¥": "CNY JPY", "円": "JPY", "元": "CNY TWD",
    "원": "KRW", "RMB": "CNY", "NIS": "ILS", "KSH": "KES", "KR": "DKK ISK NOK SEK", "ZŁ": "PLN", "KČ": "CZK",
    "FT": "HUF", "LEI": "MDL RON", "ЛВ": "BGN", "РУБ": "BYN RUB", "ГРН": "UAH", "RS": "INR LKR MUR NPR PKR",
    "RP": "IDR", "RM": "MYR", "R": "ZAR", "FR": "CHF XAF XOF", "SFR": "CHF", "TL": "TRY",
}
# fmt: on
_CURRENCIES = {code: frozenset([code]) for code in CURRENCY_CODES} | {
    symbol: frozenset(codes.split()) for symbol, codes in _SYMBOL_CODES.items()
}


def find_currencies(word: str) -> Currencies:
    """Return no currency if `word` is neither a code nor a symbol. An unlisted symbol stands for itself."""
    word = word.strip().upper().rstrip(".")
    if word in _CURRENCIES:
        return _CURRENCIES[word]
    if 0 < len(word) <= 3 and unicodedata.category(word[-1]) == "Sc" and (word[:-1] or "A").isalpha():
        return _CURRENCIES["$"] if word[-1] == "$" else frozenset([word])
    return frozenset()


def round_amount(amount: Decimal, code: str) -> str:
    """Round to the minor unit of the currency `code`, or to two decimals if `code` is empty."""
    unit = "1" if code in WHOLE_UNIT_CODES else "0.001" if code in _THREE_DECIMAL_CODES else "0.01"
    return f"{amount.quantize(Decimal(unit), ROUND_HALF_UP):f}"


def get_currency_code(currencies: Currencies) -> str:
    """Return "" unless `currencies` is exactly one ISO 4217 code."""
    return next(iter(currencies)) if len(currencies) == 1 and currencies <= CURRENCY_CODES else ""
