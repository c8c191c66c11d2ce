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
_REVERSAL_STATUSES = (
    "cancelled canceled refunded fullyrefunded returned void voided fraud chargeback reversed trash deleted"
    " test storniert erstattet rückerstattet retourniert annulé annulée remboursé remboursée cancelado"
    " reembolsado devuelto"
)
_FAILURE_STATUSES = (
    "failed paymentfailed paymenterror declined denied rejected expired abandoned incomplete draft autodraft"
    " checkoutdraft abgebrochen fehlgeschlagen entwurf échoué échouée fallido"
)
_UNPAID_STATUSES = (
    "new open created placed ordered pending pendingpayment onhold holded awaitingpayment offen"
)
REVERSAL_STATUSES = frozenset(_REVERSAL_STATUSES.split())  # The order stood, and no longer does.
FAILURE_STATUSES = frozenset(_FAILURE_STATUSES.split())  # An attempt to order or to pay did not succeed.
UNPAID_STATUSES = frozenset(_UNPAID_STATUSES.split())
VALIDITY_BY_STATUS = dict.fromkeys(["", *_VALID_STATUSES.split()], True) | dict.fromkeys(
    REVERSAL_STATUSES | FAILURE_STATUSES, False
)


def normalize_status(text: str) -> str:
    """WooCommerce stores a status with the prefix `wc-`."""
    return normalize_name(text).removeprefix("wc")
