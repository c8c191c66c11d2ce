"""Which statuses of shop systems mean that an order stands. One that only awaits payment does."""

from splitrank.tables.delimited import normalize_name

_VALID_STATUSES = (
    "paid partiallypaid partiallyrefunded authorized captured settled approved accepted success successful"
    " succeeded ok new open created placed ordered received confirmed active pending pendingpayment onhold"
    " holded awaitingpayment awaitingfulfillment awaitingshipment awaitingpickup paymentaccepted processing"
    " processed processinginprogress invoiced unfulfilled fulfilled partiallyfulfilled unshipped shipped"
    " partiallyshipped dispatched intransit delivered complete completed done"
    " offen bezahlt inbearbeitung versendet versandt geliefert abgeschlossen"
    " payé payée encours expédié expédiée livré livrée terminé terminée"
    " pagado procesando enviado entregado completado"
)
_VOID_STATUSES = (
    "cancelled canceled refunded fullyrefunded returned void voided failed paymentfailed paymenterror"
    " declined denied rejected expired abandoned incomplete fraud chargeback reversed draft autodraft"
    " checkoutdraft trash deleted test"
    " storniert abgebrochen erstattet rückerstattet fehlgeschlagen retourniert entwurf"
    " annulé annulée remboursé remboursée échoué échouée cancelado reembolsado fallido devuelto"
)
VALIDITY_BY_STATUS = dict.fromkeys(["", *_VALID_STATUSES.split()], True) | dict.fromkeys(
    _VOID_STATUSES.split(), False
)


def normalize_status(text: str) -> str:
    """WooCommerce stores a status with the prefix `wc-`."""
    return normalize_name(text).removeprefix("wc")
