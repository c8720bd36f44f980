//! The texts that viewers read outside the translated pages: receipts, payments and missing pages.

use axum::http::{HeaderMap, header};
use blindcast_listing::Scope;
use blindcast_packaging::language::create_label;
use blindcast_title::{Metadata, Track};

pub(crate) struct Texts {
    pub(crate) language: &'static str,
    pub(crate) receipt: &'static str,
    pub(crate) order: &'static str,
    pub(crate) voucher: &'static str,
    pub(crate) link_explanation: &'static str,
    pub(crate) ticket: &'static str,
    pub(crate) pass: &'static str,
    pub(crate) missing_page: &'static str,
    pub(crate) missing_page_advice: &'static str,
    pub(crate) all_films: &'static str,
    /// Has the placeholder `{label}`.
    subtitles: &'static str,
    /// The translations of [`GENERATED_WORDS`].
    generated_words: [&'static str; 6],
}

/// The words of labels that an upload or a listing has generated.
const GENERATED_WORDS: [&str; 6] =
    ["Whole film", "Chapter", "Part", "Forced", "Hearing impaired", "Subtitles"];

/// The languages of `web/locales`, after the default.
static TEXTS: [Texts; 5] = [
    Texts {
        language: "en",
        receipt: "Your receipt",
        order: "Order",
        voucher: "Voucher",
        link_explanation: "This private link opens your rentals on any device, where you stopped. Do not pass it on.",
        ticket: "Premiere ticket",
        pass: "Pass",
        missing_page: "There is no page at this address",
        missing_page_advice: "If it is a link to a film, copy all of it again, including the part after “#”.",
        all_films: "All films",
        subtitles: "{label} subtitles",
        generated_words: GENERATED_WORDS,
    },
    Texts {
        language: "de",
        receipt: "Ihr Beleg",
        order: "Bestellung",
        voucher: "Gutschein",
        link_explanation: "Dieser private Link öffnet Ihre Ausleihen auf jedem Gerät, dort, wo Sie aufgehört haben. Geben Sie ihn nicht weiter.",
        ticket: "Premierenticket",
        pass: "Pass",
        missing_page: "Unter dieser Adresse gibt es keine Seite",
        missing_page_advice: "Falls es ein Link zu einem Film ist, kopieren Sie ihn noch einmal vollständig, auch den Teil nach „#“.",
        all_films: "Alle Filme",
        subtitles: "Untertitel: {label}",
        generated_words: [
            "Ganzer Film",
            "Kapitel",
            "Teil",
            "Erzwungen",
            "Für Hörgeschädigte",
            "Untertitel",
        ],
    },
    Texts {
        language: "es",
        receipt: "Tu recibo",
        order: "Pedido",
        voucher: "Cupón",
        link_explanation: "Este enlace privado abre tus alquileres en cualquier dispositivo, donde los dejaste. No lo compartas.",
        ticket: "Entrada para el estreno",
        pass: "Abono",
        missing_page: "No hay ninguna página en esta dirección",
        missing_page_advice: "Si es un enlace a una película, vuelve a copiarlo entero, incluida la parte después de «#».",
        all_films: "Todas las películas",
        subtitles: "Subtítulos: {label}",
        generated_words: [
            "Película completa",
            "Capítulo",
            "Parte",
            "Forzados",
            "Para personas sordas",
            "Subtítulos",
        ],
    },
    Texts {
        language: "fr",
        receipt: "Votre reçu",
        order: "Commande",
        voucher: "Bon",
        link_explanation: "Ce lien privé ouvre vos locations sur tout appareil, là où vous en étiez. Ne le transmettez pas.",
        ticket: "Billet pour la première",
        pass: "Pass",
        missing_page: "Il n’y a aucune page à cette adresse",
        missing_page_advice: "S’il s’agit du lien d’un film, copiez-le de nouveau en entier, y compris la partie après « # ».",
        all_films: "Tous les films",
        subtitles: "Sous-titres : {label}",
        generated_words: [
            "Film entier",
            "Chapitre",
            "Partie",
            "Forcés",
            "Sourds et malentendants",
            "Sous-titres",
        ],
    },
    Texts {
        language: "pt",
        receipt: "Seu recibo",
        order: "Pedido",
        voucher: "Cupom",
        link_explanation: "Este link privado abre seus aluguéis em qualquer aparelho, de onde você parou. Não o compartilhe.",
        ticket: "Ingresso para a estreia",
        pass: "Passe",
        missing_page: "Não há nenhuma página neste endereço",
        missing_page_advice: "Se for o link de um filme, copie-o inteiro de novo, incluindo a parte depois de “#”.",
        all_films: "Todos os filmes",
        subtitles: "Legendas: {label}",
        generated_words: [
            "Filme completo",
            "Capítulo",
            "Parte",
            "Forçadas",
            "Para surdos",
            "Legendas",
        ],
    },
];

impl Texts {
    /// Returns the texts of the first of the BCP 47 `tags` that has some, or else the English ones.
    pub(crate) fn from_tags<'a>(tags: impl IntoIterator<Item = &'a str>) -> &'static Self {
        let find_texts = |tag: &str| {
            let primary = tag.trim().split(['-', ';']).next()?;
            TEXTS.iter().find(|texts| texts.language.eq_ignore_ascii_case(primary))
        };
        tags.into_iter().find_map(find_texts).unwrap_or(&TEXTS[0])
    }

    /// Browsers list their languages by preference, as they do for the pages.
    pub(crate) fn from_headers(headers: &HeaderMap) -> &'static Self {
        let value = headers.get(header::ACCEPT_LANGUAGE).and_then(|value| value.to_str().ok());
        Self::from_tags(value.unwrap_or_default().split(','))
    }

    /// Translates [`Scope::create_label`]. An owner's own text stays as it is.
    pub(crate) fn create_label(&self, scope: &Scope, metadata: &Metadata) -> String {
        let english = scope.create_label(metadata);
        let label = match scope {
            _ if self.language == "en" => None,
            Scope::Film => Some(self.translate_word(&english).into()),
            Scope::Chapter(_) => self.translate_chapter(&english),
            Scope::Subtitle(name) => (metadata.tracks.iter().find(|track| track.name == *name))
                .map(|track| match track.label.strip_prefix("Subtitles") {
                    Some(suffix) => format!("{}{suffix}", self.translate_word("Subtitles")),
                    None => self.subtitles.replace("{label}", &self.translate_track(track)),
                }),
        };
        label.unwrap_or(english)
    }

    fn translate_word<'a>(&self, word: &'a str) -> &'a str {
        let index = GENERATED_WORDS.iter().position(|generated| *generated == word);
        index.map_or(word, |index| self.generated_words[index])
    }

    /// Translates a label such as `2. Part 2`.
    fn translate_chapter(&self, label: &str) -> Option<String> {
        let [prefix, word, number] = Vec::from_iter(label.split(' '))[..] else { return None };
        Some(format!("{prefix} {} {}", self.translate_word(word), number.parse::<u32>().ok()?))
    }

    /// Names the language by its tag, because the storefront has only English names of languages.
    fn translate_track(&self, track: &Track) -> String {
        let split_label = |tag: &str| {
            let suffix = track.label.strip_prefix(&create_label(Some(tag), None, ""))?;
            let title = suffix.strip_prefix(" (").and_then(|rest| rest.strip_suffix(')'));
            let tag = tag.to_uppercase();
            match title {
                Some(title) => Some(format!("{tag} ({})", self.translate_word(title))),
                None => suffix.is_empty().then_some(tag),
            }
        };
        let label = track.language.as_deref().and_then(split_label);
        label.unwrap_or_else(|| self.translate_word(&track.label).into())
    }
}

#[cfg(test)]
mod tests {
    use blindcast_packaging::language::describe_track;
    use blindcast_title::TrackKind;

    use super::*;

    #[test]
    fn first_known_language_is_chosen() {
        for (value, expected) in
            [("ja, pt-BR;q=0.9,de;q=0.8", "pt"), ("en-GB,fr", "en"), ("DE;q=1", "de"), ("*", "en")]
        {
            let headers = HeaderMap::from_iter([(header::ACCEPT_LANGUAGE, value.parse().unwrap())]);
            assert_eq!(Texts::from_headers(&headers).language, expected, "{value}");
        }
    }

    #[test]
    fn only_generated_labels_are_translated() {
        let texts = Texts::from_tags(["pt"]);
        assert_eq!(texts.translate_chapter("2. Part 2").unwrap(), "2. Parte 2");
        assert_eq!(texts.translate_chapter("2. Part two"), None);
        for (language, title, expected) in [
            (Some("fre"), None, "FR"),
            (Some("fr-CA"), Some("Forced"), "FR-CA (Forçadas)"),
            (Some("fr"), Some("French songs"), "French songs"),
            (None, Some("Forced"), "Forçadas"),
        ] {
            let track = describe_track(String::new(), language, title, TrackKind::Subtitle);
            assert_eq!(texts.translate_track(&track), expected);
        }
    }
}
